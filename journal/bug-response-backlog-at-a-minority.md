# A provider that reaches only a minority of stake is slashed for its backlog of responses

**Found by** a model that wrote none of the product, on real processes. It is open.

**How it shows.** A daemon is cut off from the two largest of five validators. The other three hold 30% of stake, and have uplinks of 10 Mbit/s. One customer challenges each of its
12,000 `merkle` slots once, which is within the provider's limit. About 7,000 slots are slashed. Without the cut, none is.

**Cause.** Challenge deadlines move only if more than 1/3 of stake reports saturation. Delayed proofs can move a period's deadline without that, but delayed responses cannot start anything.

**Why no rule was added.** Let the same three validators be Byzantine and the provider a cheater that waits. They can produce the same blocks and fragments, so every rule that saves the
honest provider gives the cheater the same time. For proofs that is affordable, because a slot has one proof per period to pay with. Responses are not scarce: a friendly customer
creates them, up to the provider's limit in every window. And challenges close in order, so the time goes to every cheater.

| Option | Result, by calculation |
| --- | --- |
| Each delayed response near its deadline pays for 1/k of a round | The run above counts 8 a round, so k is at most about 14. A provider with 20,000 slots and one customer then triples every response window with a flag that it sets itself |
| The same, only from authors that report saturation | One Byzantine validator suffices for that |
| At most one further window | The run above needs 2.4 windows, and any provider could take the second one |

That would bring back the [cheap saturation](bug-delayed-proofs-sustain-saturation.md) that version 4 removed. None was built.

**Test.** `known_issue_response_backlog_at_a_minority_of_stake_moves_no_deadline`.

**A related lead.** With a censor and a crash of 32% of stake each, nearly every honest validator must report. Only about 70% of a backlog's rounds then counted
as saturated. Nobody was slashed, and a longer backlog was not run.
