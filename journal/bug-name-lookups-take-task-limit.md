# Lookups of host names took a daemon's whole task limit

**Found by** a model that wrote none of the product. With names in `api_url`, 10 validators and a limit of 16 tasks, no disk worker ever started, and every slot was slashed. After 15 s without a name server, 100 validators did the same at the documented 160.

**Cause.** Each connection attempt ran `getaddrinfo` on a blocking thread of its own, and kept it past its timeout. The daemon never ends such threads, because it may be unable to start them again.

**Fix.** `resolver.rs` runs three lookups at a time, and one per name. A faulty validator controls how long its own name takes, so names that were slow share one thread, waiting lookups are shuffled, and a name's last addresses are
used after 1 s or a failure. The daemon's pool is capped at those three threads.

**Rejected.** `hickory-resolver` needs no threads, but adds 50 crates, ignores `nsswitch.conf`, and asks the name server for the IPv6 address of a name that `/etc/hosts` has only for IPv4.

**Tests.** `many_names_share_three_threads_and_outlast_a_failing_name_server`, `slow_names_leave_threads_for_the_others`.

**Script.** No proof missing with 10 validators and 16 tasks. The control passes.

**Cost.** At a start, three names that have never been looked up and hang delay the others by the system's lookup timeout.
