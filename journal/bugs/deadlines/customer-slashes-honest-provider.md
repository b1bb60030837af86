# One customer got every slot of an honest provider slashed

**Found by** a model that wrote none of the product, on the binary of 52d8e0b.

**How it showed.** With default parameters, one customer filed 1,000,000 challenges within its quota, round robin over the 20,000 slots of one daemon.
The ledger demanded 20,000 responses a second, the daemon gave about 4,000, and all slots were slashed. No validator was saturated, so no deadline moved.

**Cause.** Version 2 removed the limit per provider, because a cheater's friendly customer could fill it. What remained was one opening per slot and second.

**Fix.** Version 4 limits a provider's unclosed openings, answered or not, to 512 plus one per slot in 64 s of the response window. From 512 a second the limit
grows only with one per slot in 256 s. A quarter more is reserved for the customers that have started few of them. The counts follow from the queue of challenges,
so snapshots need no new field. In version 3, admission refuses a submission with a challenge beyond the same limit.

| Option | Why not |
| --- | --- |
| Limit the unanswered openings | It adapts to a slow provider, but keeps that provider's disk busy without a pause. The daemon serves the earliest deadline first, so its proofs would wait until the period's last minute |
| One constant for all providers | The largest provider of `workloads/possession.toml` gets about 260 challenges a second (computed). That rate would overload a small provider's disk |
| A share for every customer, without a cap | The bound would grow with the number of customers that collude |
| Seed a busy provider's openings later | Challenges close in order, so all later ones would wait |

**Tests.** `crates/ledger/tests/ledger/provider_limit.rs` and `version_3_admits_no_challenges_beside_one_beyond_the_limit_of_its_provider`. Three in ten random schedules lower
the limit, and the reference ledger has its own version of the rule. The finder's script now files 112,821 challenges and no slot is slashed; its control files all 1,000,000.
A daemon with 1,000 slots, whose reads took 10 ms each and ran one at a time, was not slashed by two customers that kept it at its limit for 75 s (one run). A slow uplink was not tried.
By calculation, the busiest provider of the `possession` workloads stays at 77% of its limit, and only `overload.toml` exceeds one. Those large workloads were not run.

**Cost.** Challenges beyond the limit are refused: a customer that files 160 a second against 1,000 slots gets about 40 a second through. Once a provider's limit is full,
another customer has only its reserved share, which can be one opening per response window. At least 128 customers together could use up the reserve, which [turns](colluding-customers-exclude-others.md) now prevent.
A limited challenge delays the others of its SDK batch, and in version 3 they are shed with it. A provider whose disk cannot serve the stated rate is still not protected.
