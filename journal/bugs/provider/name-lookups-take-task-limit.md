# Lookups of host names took a daemon's whole task limit

**Found by** a model that wrote none of the product. With names in `api_url`, 10 validators and a limit of 16 tasks, no disk worker ever started, and every slot was slashed. After 15 s without a name server, 100 validators did the same at the documented 160.

**Cause.** Each connection attempt ran `getaddrinfo` on a blocking thread of its own, and kept it past its timeout. The daemon never ends such threads, because it may be unable to start them again.

**Fix.** `resolver.rs` runs one lookup per name at a time. A faulty validator controls how long its own name takes, so names that were slow share one thread, waiting lookups are shuffled, and a name's last addresses are
used after 1 s or a failure. The daemon's pool is capped at three threads.

**A first version was wrong.** It had the limit of three in the SDK. A model that wrote none of the fix silenced 4 names of 13, and every market command failed, because a new process does not know which names are slow.
Only the daemon has a task limit to protect.

**Rejected.** `hickory-resolver` needs no threads, but adds 50 crates, ignores `nsswitch.conf`, and asks the name server for the IPv6 address of a name that `/etc/hosts` has only for IPv4.

**Tests.** `each_name_has_one_lookup_at_a_time_and_outlasts_a_failing_name_server`, `slow_names_leave_a_limited_pool_to_the_others`, `first_lookups_that_hang_delay_no_other_name`. Only the script shows the daemon's cap.

**Script.** No proof missing with 10 validators and 16 tasks. The control passes.

**The cap delayed a start.** Each three names that hung delayed the others by the system's lookup timeout. A name's first lookup now takes a thread of its own after 500 ms in the queue, and that thread ends with it
(`first_lookups_that_hang_delay_no_other_name_in_a_limited_pool`, a former expected failure).

**Cost.** Those threads can keep disk workers from starting for one lookup timeout, once per start. If the task limit refuses a thread, the lookup stays in the queue.
