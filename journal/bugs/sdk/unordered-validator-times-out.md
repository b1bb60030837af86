# A validator whose blocks were never ordered answered only with timeouts

**Found** by the simulator, once [an exemption was removed](../testing/eased-simulator-checks.md).

**How it showed.** A validator that is more than `gc_depth` rounds away reported `isolated`, but kept each client of a proof or a response waiting for 8 s.

**Cause.** Only the lack of a connected quorum led to a quick refusal.

**Fix.** While it lags and its last committed block is more than `gc_depth` rounds below the leader, it answers evidence with `not_ready`, also for the clients that already wait. It keeps the evidence, and holds its deadline back as before.
Other submissions were already refused. Those in flight still wait, because they can yet be ordered.

**Test.** `validator_whose_blocks_are_never_ordered_refuses_its_clients` was an expected failure.

**Cost.** Such a validator gives no certified receipt, which it sometimes could after its long round trip. One that returns from an outage refuses evidence until its first block is committed.
