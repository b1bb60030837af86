# Commands at 2 and 20 million slots

The test is the worst case for history: one provider proves 60,000 slots, and all other slots are slashed in every period.
The final times are [below](#run-times). Point queries stayed under 0.2 s at both sizes, process start
included, and exports use 30 MB at both because they print page by page. The worst gap in the client tools was the
[provider daemon's memory](provider-agent.md).

## What remains slow

A slash appears some time after its verdict, because the validator must first store the whole record:

| Missing proofs | First run (dev profile, load average 100 to 140) | Final run (release, later commit, load average 50 to 110) |
| --- | --- | --- |
| 1.94 million | over 10 s | 3 s |
| 19.94 million | about 35 s | 18 s |

The runs differ in too many ways to credit any change. `explain` waits 10 s for the slash, then reports the verdict without it.
In the final run at 20 million, the daemon's proofs for the period after the first close took 17 s to confirm, against 4 s after
the next two closes. The full `missing` export at 20 million took 8 s in one run and 24 s in the other, with 3 CPU seconds in the command.

## Bulk market operations

One operation takes 0.4 s, so moving a datacenter's 60,000 slots one at a time would take over six hours. Admission refused any
sequence number above the next. It now admits consecutive ones within one request, and batches of 2,048 take 12 to 15 s in all.

Signing every batch up front and pipelining them was rejected without being built. A rejected operation does not consume its
sequence number, so its signed successors would stay valid, and any validator could apply them once another operation had filled
the gap. The command therefore checks the whole file first, and signs a batch only when the previous one is applied.

## Verified exports

The first `slashes` printed whatever one validator served, which is the wrong trust for billing. Every checkpoint already holds
the count and digest of its slashes, so `--verify` needed no new endpoint. It authenticates a page of checkpoints with one
certificate through the hash chain, since one certificate per checkpoint would be 3,600 requests per hour of history.

For 1.94 million slashes it takes 1.8 s and 160 MB, against 1.0 s and 30 MB. It is optional because it cannot use the validator's
index: it downloads every provider's slashes to list those of one. That took 41 s at 20 million slots, where the first indexed page takes 0.17 s.
A test alters one bit of a slash, then of a checkpoint, in a proxy. The plain export prints the false slash; `--verify` refuses both.

## Installation

`proofledger demo` ran outside the checkout after `cargo install --locked --git file://... proofledger`, and after unpacking the
output of `cargo package --workspace --no-verify` and installing the binary's package with the others as `[patch.crates-io]`.

## Run times

One run each of the release build, with 4 validators, real signatures and `token` proofs, on a busy 32-core machine. The market has
40,000 providers. One of them proves 60,000 slots, and every other slot is slashed.

| Command | 2 million slots | 20 million slots |
| --- | --- | --- |
| `genesis` | 1.7 s, 160 MB | 13 s, 1.1 GB |
| `init`, `status`, `validators`, `slot`, `certificate`, `provider status` | 0.01 to 0.05 s | 0.02 to 0.08 s |
| One page of `missing` or `slashes --no-verify` | 0.02 to 0.04 s | 0.02 to 0.17 s |
| `provider list --csv`, `provider slots --csv` | 0.03 s, 0.06 s | 0.07 s, 0.10 s |
| One `market` operation, `challenge --no-wait` | 0.4 s | 0.4 s |
| `challenge`, with a response window of 6 s | 8.3 s | 8.5 s |
| `market move --from-csv`, 60,000 rows | 14 s | 14 s |
| `missing --csv`, a whole period | 0.5 s | 24 s |
| `slashes --no-verify --csv`, a whole period | 1.0 s, 30 MB | 24 s, 32 MB |

The commands that verify, as the median of three runs of the optimized dev build. The command and 4 validators share 3 cores of that machine.

| Command | 100 slashes | 2 million slashes |
| --- | --- | --- |
| `explain` of a slashed slot | 0.05 s | 0.43 s, 150 MB |
| One page of `slashes` | 0.04 s | 0.28 s, 160 MB |
| `slashes --provider 7 --csv` | 0.04 s | 0.42 s, 170 MB |
| `slashes --csv` | 0.04 s | 1.0 s, 160 MB |
| `verify`, 1 verdict file and 1,000 | 0.02 s, 1.1 s | 0.02 s, 0.5 s |

One run each of the dev build on the same machine, at a load average near 100. The large market has 1 million offers, and 900,000 slashes per period.

| Command | 14 slots | 2 million slots |
| --- | --- | --- |
| `quota`, one page of `market offers` | 0.04 to 0.05 s | 0.04 to 0.05 s |
| `market offers --csv` | | 2.6 s |
| `provider status`, with 3 offers and 100,000 | 0.05 s | 0.10 s |
| `history` of two periods without a slash | 0.05 s | 0.07 to 0.4 s |
| `history` of two periods with a slash each | 0.06 s | 0.6 to 1.6 s |
