# After `recover`, an old number named another slash, slot or provider

**Found by** a model that audited refunds: `market refund --slash N` refunded whichever slash had that number now. Going through every identifier showed two more cases.

| Identifier | Wrong answer | Fix |
| --- | --- | --- |
| Slash | Another slash is refunded. Stating the provider is not enough, because one failing provider has most slashes | A slash after a recovery's base needs its slot and period, which identify it in every history |
| Cursor of slashes or events | A billing job skips the new rows below its cursor. Only a running `--follow` noticed | A cursor beyond the base needs `--generation` |
| Provider, customer, slot | The next registration takes a lost identifier, and a repeated deposit or release reaches the wrong one | The journal keeps a digest per batch of creations, and refuses to choose such an identifier for another record |

Operations, proposals and withdrawal requests were safe, because sequence numbers jump. A verdict on a challenge names its slot.

| Rejected | Failure |
| --- | --- |
| Slash numbers jump like sequence numbers | Readers prove that no slash is omitted by the absence of gaps |
| `--generation` for every market command | It would be needed for ever, so scripts would set it once, and then repeat old files with it |
| Only the highest created identifier in the journal | It refuses the plain repetition of a lost command |

**Tests.** `sequence_number_of_a_lost_slash_or_event_names_no_other` and `lost_identifier_is_given_to_another_record_only_if_a_row_states_it` failed first.
