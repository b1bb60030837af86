# "Rejected" must be final

**Problem.** Two of four validators were killed just after a deposit was submitted. `market` printed "was rejected", the deposit
was applied when they returned, and the retry doubled it. The wire format calls every non-acceptance `rejected`, including
`undecided`, and the command passed that word on.

A search for the same mistake found three more paths:

| Path | Fault | Now |
| --- | --- | --- |
| `submit` | The last answer replaced earlier ones, so `undecided` from one validator and then `overloaded` from another read as a clean refusal | A call counts the sends that no validator refused. While there is one, an inconclusive rejection is `undecided` |
| `file_challenge`, `apply_market_operation` | Retryable reasons became `ClientError::Rejected` | `UnknownResult`, with how to check |
| `apply_market_operation` | After `sequence_used` it signs again. Validators recognize a repeated operation only while they retain it, so an applied one could be applied twice | `sequence_used` is final only while the operation under that number is still retained |

A market operation is unknown even after clean refusals, because a dishonest validator can keep it, and it never expires. A
challenge that every asked validator sheds stays `Rejected`: it expires, and costs at most one unit of quota.
