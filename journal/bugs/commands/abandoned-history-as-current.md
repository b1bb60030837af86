# After a recovery, commands printed the abandoned history

A model that wrote none of the product showed it on the real system. One honest validator had missed the recovery. `slashes`, statements and
`explain` used its history in half of their runs, and `market refund` credited a provider that had no slash. A liar did the same to `explain --wait`
and to Python.

**Cause.** A new process learned of the recovery only by chance. The survey compared rounds across generations, so the abandoned validator passed the
barrier first. Waits ran no survey.

**Fix.** The survey follows each validator's handovers before it counts its status, and starts again in a later generation. A wait confirms the
generation after it has the certificate. See [one way to read](../../one-way-to-read.md). The first version ignored an invalid manifest, which hid
the cause of a refusal that an existing test expects.

**Test.** `stale_answers::queries_beside_an_abandoned_history_and_a_liar_are_right`.

**Cost.** One request per validator after the first handover.
