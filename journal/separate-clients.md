# Separate clients, and faults that need no privileges

**Problem.** `bench` ran 40,000 sessions in a few SDK clients, without TLS. It so passed at the full scale while 18,000 real clients
[livelocked a validator's handshakes](tls-handshake-admission.md). It also could not cut clients off from an API, or slow a disk or a processor.
`bench` promises to need no root, and the limit of 20,000 open files per process cannot be raised on the test machine.

## `api_outage`

Clients' packets must vanish on new and open connections. Peers must still connect, and `bench` itself must still read the round, which it does through the API.

| Option | Result |
| --- | --- |
| nftables in a user namespace | Not built. Many distributions and containers forbid the namespace, and it cannot span machines |
| A proxy in the generator that stops relaying | Not built. Its kernel still accepts connections and acknowledges bytes, it triples the sockets, and real daemons bypass it |
| A socket filter (`SO_ATTACH_FILTER`) in the validator | Not built. It compiles one program per socket, and needs its own rule to spare the monitor |
| **`IP_MINTTL` on the API's sockets** | Chosen. It is one `setsockopt` per socket, the kernel drops the packets, and the monitor passes with a TTL of 255, also across routers |

The validator's own packets still leave until its congestion window is full. The monitor sets its TTL through the delay proxy, so the SDK has no option for it.

## `slow_disk` and `slow_cpu`

Seccomp's user notifications would delay every sync without a line in the product. They were not built: a SIGSTOP restarts the waiting call, so beside `slow_cpu`
a sync of over 100 ms would never end, and the flag that prevents this makes `pause` wait for the sync. `LD_PRELOAD` needs a second artifact beside the binary.
The validator already emulates its links on command, so it now also sleeps before its three kinds of sync. A new kind must call `delay_sync`.

`slow_cpu` alternates SIGSTOP and SIGCONT, because cgroups need delegation. With all four validators as victims, a receipt's p99 was 394 ms at a `cpu_fraction` of 0.1,
1,234 ms at a `delay_ms` of 200, and 3,084 ms with an outage of 3 s.

## More than one process

40,000 clients need up to 160,000 sockets with four validators.

| Option | Result |
| --- | --- |
| Leave it to `--role generator --shard` | Not chosen. A workload file would need a script, and fixed ports |
| Children that follow the fault schedule themselves, as separate machines do | Not built. They would start the load at different times, and disagree with the parent on `next_leaders` |
| **Children that obey the parent through a pipe** | Chosen. The parent sends the state of the faults, so there is one schedule |

The children start before the validators, which makes every run a first start under a waiting population. The first version sent them genesis in its binary encoding,
which has no addresses, and so they silently connected to nothing.

Each client would verify a BLS certificate for each status: at 2,700 statuses a second, several cores by estimate. So the clients of a process share that cache, which changes no request.

The RSA key is derived from the seed, because separate machines exchange nothing. A committed key would have been shorter, but alarms secret scanners.

## Runs

All builds had `opt-level = 1` for the project's own code, on 32 cores that eight other workloads shared. The cores are those that the run got, generator included.

| Clients, validators | Cores | State of the code | Seconds until all had a status: start, restart, outage | Verdicts |
| --- | --- | --- | --- | --- |
| 10,000, 4 | 4 | Handshakes admitted | 95, 36, 34 | 61 slashes expected and observed |
| 40,000, 10 | 23 | And the memory allowance | Not within 140 s: [a collapse](tls-handshake-admission.md#the-next-two-collapses) | Stopped |
| 40,000, 10 | 15 | Final, with the SDK's rationed dials | 164, then stopped | None. The load had not started when period 0 closed, so every slot was slashed |
| 20,000, 4 | up to 14 | Final | 32, 21, 19 | 139 slashes expected and observed; passed |

**The full size is not verified.** Its validators got 0.4 to 0.7 of a core each instead of two, because the generator's threads outnumber theirs and `committee.cores` does not keep the generator
off their cores. A refused dial costs the generator about 350 µs, and the validator about 130 µs. `population.toml` now has periods of 2,400 rounds, so that a slow start still leaves time for period 0.

The first guess for the slowness was the product. It was largely the kernel's autogroups, which gave each session of the machine an equal share, so that builds at idle priority did not yield.

That run also showed a gap. After 115 s about 95% of the clients were in, heartbeats arrived, and no deadline paused, while the rest needed 50 s more. Real daemons among them would have missed a deadline.
A validator could request a pause while it refuses handshakes with a credential. That is not built: it lets many cheap accounts pause deadlines, which needs its own argument.

**A period's opening**, with 1,600 clients, 50 `compact` slots each, 200 challenges a second and 40 Mbit/s per validator, which is 1/25 of the market on 1 Gbit/s. With proofs spread over 240 s, none of 144,399 challenges was refused and no round
paused. With 120 s, 97 rounds paused about 15 s after the opening: a client whose offset has passed when it learns of the period starts at once, which doubles the rate then. The default spread is 30 minutes.

## The full size

`population.toml` passed once with all 40,000 clients, on 16dce53f and an otherwise idle machine: 403 slashes expected and observed. All sessions had a status after 44.8 s (first start), 26.4 s (restart)
and 30.3 s (outage), so two of the three missed the aim of 30 s. Deadlines were paused for 1,058 rounds, and 7.8% of the challenges were refused. A validator used 0.48 core and 758 MiB, with up to 11,254 connections.
The generator took 10.7 cores and had a lag of 53 ms. The four earlier tries, which did not finish, had shared the machine with compilers.
