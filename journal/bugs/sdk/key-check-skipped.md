# One silent validator disabled the check of a key

**Cause.** The check asked only the first choice, and stored "no answer" as "no fault". A wrong key then got an unknown result instead of a rejection, for as long as the client lived.

**Fix.** The check fails over like any other query, and only a match is remembered.

**Test.** `wrong_key_is_rejected_beside_a_silent_validator_and_after_a_failed_check`.
