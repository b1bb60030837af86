# `history` showed no slash for a period that was slashed later

**Found by** a model that wrote none of the product, which saw it once.

**Symptom.** For the last closed period, `history` printed no slash and no warning while one of its challenges was open. The slash followed.

**Cause.** It waited only for the slashes up to the checkpoint that closed the period. A challenge belongs to the period in which it was filed, and can close a response window later.
`slashes --period` already knew that.

**Fix.** Both use one function, which waits for the slashes of every closed challenge, and warns if one of the period is open.

**Test.** `history_warns_while_a_challenge_of_its_last_period_can_still_be_slashed` timed out before the fix.

**Cost.** The warning also appears for an open challenge of another slot, because a checkpoint does not name those.
