# Five limits of the rules that stay (open)

A model that wrote none of the product collected these from the documents. None was tried in code. Each has an expected failure.

**An outage in the last 60 rounds of a window is not detected in time.** A silence is known only after the timeout of a heartbeat, which is 40 rounds, and the report then needs its commits.
To protect evidence that starts later, a deadline could pass only once heartbeats from after it have arrived. Then either every close is that much later, and the published deadline is no longer the real one, or every sampled provider must answer within a round or two,
and one slow link delays every verdict. The first only renames the margin, because a provider can use the added rounds too.

**A refund of a program can name any provider and amount.** The ledger keeps no slashes. A check needs either the slash's inclusion proof in the operation, which is a new format for every client, and which slashes of version 1 lack, or state for every slash.
The market key can add any collateral with a deposit anyway, so it would protect statements and not money. The commands check the slash, and show only a matching refund beside it.

**A refused acceptance can count later in its period.** Its evidence depends only on the offer and the period, so the ledger cannot tell a replay from the provider's own repetition after a deposit. It needs a slash, a deposit, a deleted file and a validator that holds the bytes back, all in one period.
An expiry round in the acceptance would close it, at the price of a new signed format.

**A signer that is over 64 s late delays the certificate beyond 10 rounds.** Waiting without a limit would keep the promise by stopping the rounds. But then faulty validators that withhold their votes, beside one honest validator whose vote is lost, would halt the chain and its receipts for good,
where today only the certificate waits.

**A pause can refuse a customer's first extent.** The limit on new openings counts its sampled challenges too. An exemption needs a rule and a change of admission's shedding, and it adds responses of 64 KiB to an overloaded network, which was not measured.
