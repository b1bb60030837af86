# A newcomer's attempt

A model that had not seen the source, the tests or the journal used only the README, the docs, `deploy/` and `--help`, with its own names, ports and sizes.
The network had four validators on one machine, with TLS, Prometheus and `key_record_directory`, in a directory with a space in its name. Periods had 150 rounds, and windows 50.
Two providers served downloads to one customer. Each case below ran once, unless it says otherwise.

## What worked

Founding, monitoring, storing, challenging, retrieving and billing worked from the guides. The statement's 21,724,600 byte-periods equal 5,431,150 bytes at two providers for two periods.
The Python wheel, in a fresh virtual environment, retrieved, challenged and verified.

The message alone resolved each of these mistakes: a wrong market, provider or customer key; a wrong working or slot directory; a secret key in place of a public file; one validator with an earlier genesis file;
and sizes in scientific notation. CSV files with a byte order mark and semicolons, or in UTF-16 with tabs, were read. In a Windows-1252 manifest, only the row with an umlaut failed.

## Losing three disks

One provider kept running, and had deleted the file of a slot that was released after the backups. The other was killed with the validators.

| Case | Result |
| --- | --- |
| Three backups and one current directory, then `recover` | Nothing was lost. Only the killed provider was slashed, but three minutes after `end-grace`: it had 3 of 5 slots, so its silence counted as an outage. The guide did not mention that, and it looked like an escape |
| Three backups only, then `recover` | The grace was unlimited. A deposit, a release and a registration were repeated. Only the killed provider was slashed, in the first period that it had not proved. The fourth validator joined without the bundle |
| The nodes were started on three backups, beside the current one | They caught up, and waited for `recover` |
| The nodes were started on three backups that were taken seconds apart, without the fourth | They waited for `recover`, which then worked with all four directories |
| **The nodes were started on three backups of the same moment, without the fourth** | **They certified a second history in the same generation, and slashed the honest provider.** A second network reproduced the fork |

The last case is beyond the fault model, but it is what an operator with backups tries first, and the guide warned against it only in the section on one lost disk.
Each key's `.period` record said 20 while the data was in period 18, so the node had the evidence and did not use it. The daemon followed the second history without reporting a fork.
The fourth validator, started later, installed a snapshot of the second history, moved its own history aside as damaged, and exited. `prepare` then refused its directory.

My wrong guess was that the fourth case showed the records at work. Those nodes cannot have needed them: the newest backup held blocks of the other two, which their own backups lacked.

## Other faults

- `recover prepare --certificate` accepted a certificate of checkpoint 421 for a base of 375 without a word, and its `Next:` line omitted the option. That line, typed as printed, gave up the later checkpoints without `--abandon-checkpoint`.
- `market assign --from-csv` silently ignored a column `Customer`, although its option is `--customer`. The reference says so, but the guide did not.
- Without the root certificate, commands said only `UnknownIssuer`. With a private key in its place, the error named `root_certificate_pem`, which is neither the option nor the file. The Python package ignores the environment variable.
- `collateral fell` also appears when a recovery has lost a deposit, which the symptom table called a slash.

The guides now cover these cases. `assign` now refuses a number in `Customer`, the TLS error names the variable, and the Python package reads it. Production under systemd, containers, Grafana, and a provider's TLS were not tried.
