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
