# A deposit was paid twice after its terminal had hung up

**Found by** a model that wrote none of the product, on the real system.

**Symptom.** Both outputs failed with EIO, and the repetition was a new payment.

**Cause.** The report was recorded after any error but a closed pipe.

**Fix.** It is recorded only if standard output or standard error has taken it.

**Test.** `command_whose_outputs_have_both_failed_is_resumed`.

**Cost.** None.
