# An acceptance took effect after `unknown_signer`

**Found by** the simulator's check of finality, in seeds 8203897 and 10013685.

**Symptom.** An honest validator rejected an acceptance with `unknown_signer`, which clients take as final. The same bytes later counted.
The SDK was not misled by one validator, because it takes the reason as final only from more than 2/3 of stake.

**Cause.** That validator had not evaluated the provider's registration. Admission replaced the result of every item by `unknown_signer`, also a retryable one.
A proof for a later period and a response to a later challenge had the same fault.

**Fix.** An item of an unknown provider keeps its own result if that is retryable: `future_period`, `future_sequence` or `unknown_challenge`. No ledger rule changes, so it holds in every version.
Any other item still gets `unknown_signer` at once, and that is final:

| Item | Why no later registration makes it valid |
| --- | --- |
| A proof for the open period or an earlier one | Owners are fixed when a period opens, and were all registered then |
| A response to an existing challenge | Its provider is fixed when it is filed |
| An acceptance with a used `sequence` | That offer went to a registered provider, and no sequence is used twice |
| An acceptance for a closed period | It counts only in its period |

Challenges of an unknown customer were already `undecided` unless they expire within the open period. A validator holds a request for an early response only if it has verified the signature,
so an unregistered key still cannot make it wait.

| Option | Why not |
| --- | --- |
| `undecided` until the acceptance's period has closed | A provider that is not registered would wait a period for its error, also where the result is certain |
| `undecided` for a response | The SDK takes it to mean that the validator has queued the evidence, and waits before it asks another |

**Tests.** `acceptance_that_precedes_its_registration_gets_no_final_rejection_and_then_counts` and `unknown_signer_is_final_only_for_an_item_that_no_registration_makes_valid` replace the expected failure.
Both fail without the fix, as do the two seeds. The bug had no script.

**Cost.** An unregistered provider that names a period, offer or challenge that does not exist yet gets a retryable reason, until it exists.
