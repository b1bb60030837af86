# Following a restart in the SDK

## Problem

After the earlier `recover`, nothing that was signed told the abandoned history from the new one. The client watched for five signs of a recovery, compared its history with
more than 1/3 of stake, and distrusted validators that brought an old head back ([bug-undone-epoch-in-clients.md](bugs/recovery/undone-epoch-in-clients.md)). Every new epoch made every daemon
connect to a third of the committee.

## Decision

Version 5 signs the generation, so one validator's answer is proof. The client has three rules, and asks nobody else:

1. A higher generation makes it fetch that validator's handovers from genesis, into a scratch chain. `Chain::add_handovers` then decides whether they replace the known ones.
2. Checkpoints are ordered by generation first. A new one resets the clock, and sessions drop everything that they hold.
3. A status or receipt of a lower generation is an invalid answer. A session accepts a certified receipt only of its status's generation.

That deleted `recovery.rs`, the agreed fetch of handovers, the session's search for lost proofs and the daemon's comparison of checkpoints before each list of slashes.

The cache of verified certificates used to cover all of `verify`. It now covers only the signatures, because a restart can abandon a checkpoint that is in it.

Fetching from the first differing epoch would save a few verifications, but needs a search that a faulty validator could steer. Restarts are rare.

## Mixed releases

**A new daemon on an old network** is treated like a provider that is not registered yet: it polls, builds nothing, and says why. Exiting would need an operator to start it at the right minute.

**An old daemon on a new network** cannot decode a version 5 checkpoint, and reports only that. Its code is fixed, so the validator has to find words that it will print. It prints the cause
of a validator that has failed for 2 s, and each probe of `/v1/status` replaces that cause or clears it. So the answer is `not_ready`, and the probe gets it too. Old daemons are told
from other clients by a credential with the binary format and without the new version header. A run with the real binaries showed that release 0.3.0 probes in JSON, so its
probes passed and it printed nothing. A connection that was refused once is now refused in JSON too. The two releases before it print no validator's error at all. Refusing every binary request without that header would have broken clients that never read a checkpoint.
