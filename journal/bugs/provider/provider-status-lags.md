# `provider status` lagged without saying so, and the check before a deletion omitted offers

**Found by** a model that wrote none of the product.

**How it showed.** Right after a successful command, `provider status` omitted the new offer in 12 of 20 runs and the new challenge in 14, and called a new provider unregistered.
A provider whose slot had moved away and back followed the documented check, deleted the file that its daemon had just accepted, and was slashed in every period.

**Cause.** The command took the newest certificate, which is up to a checkpoint interval behind the commits. It waited only for a new period. The document named the owed slots and the challenges, but not the offers.

**Fix.** The command waits until more than 1/3 of stake has a certificate of the round in which it started, and is marked as stale otherwise. That replaces the wait for the period. The check names the offers.

**Test.** `status_includes_the_operation_just_before_it`, which failed first. The finder's script for the status passes, with and without its control. That for the deletion follows the old document.

**Cost.** The command takes up to one checkpoint interval longer.
