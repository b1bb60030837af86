# Protocol version 6, and how version 5 stays frozen

**The problem.** Version 5 was released with a promise of an upgrade without a stop, and several of its rules gave wrong amounts. One fix had already been written into its snapshot, and would have forked a network with both releases. No test noticed, because nothing stored had been written by the released binary.

**The pin came first.** The released binary ran a small network through a committee change, two changes of the parameters, withdrawals, extents, a refund and a recovery. The script provokes the wrong slashes and evictions on purpose, because a fix that leaks into version 5 shows only there.
The test deletes the snapshots, so that the logs are evaluated from genesis and from the manifest, and compares the certified digests. A copy that only starts from its last snapshot would have replayed six checkpoints of 90.

**A recovery keeps version 5.** `recover` used to lead to the latest version.

| Option | Result |
| --- | --- |
| Lead to version 6 | The two releases derive different manifests from one bundle, in the middle of an emergency, and every daemon must be upgraded during a grace of one response window |
| **Keep a version that validators still run** | Both releases derive the same manifest, which the pin checks. The market upgrades afterwards |

An older network still arrives in version 6 in its one stop. The manifest's snapshot has the format of the version that follows it.

**The rolling upgrade.** An ignored test starts that network on the released binary, with two released daemons and three customers that challenge without a pause. It replaces one validator per period, by SIGTERM and SIGKILL in turn,
one daemon before them and one after, and then schedules version 6. Nobody is slashed, and the old answers, the evidence and a new archive verify.

**Random schedules.** 1,160 fresh ones passed on the final rules, of which 260 changed their committee and 260 their parameters. The aim was 100,000, which takes about 12 hours on the four cores that were free. The earlier rate of 6 failures in 16,400 would have shown with a probability of only a third.

**What version 6 changes** is in the [reference](../docs/reference/earlier-versions.md#version-5). Each rule has a flag in `ProtocolConfig`, and its test runs both versions.
