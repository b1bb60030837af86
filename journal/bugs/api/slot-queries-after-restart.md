# A restarted daemon asked every validator for the slot of each open challenge

**Found by** a model that wrote none of the product. With 8,000 open challenges, a restart caused 40,000 requests, and up to 2,955 slashes.

**Cause.** A challenge waited 250 ms for the list of owed slots. Then each started its own query, to all validators, even after the list had arrived.

**Fix.** Four such queries run while the list is on its way, and 64 afterwards. The list releases all that wait. `fetch_agreed` asks only as much stake as it needs, and more after a failure, a disagreement or a hedge delay.
The queries are not stopped altogether, because a list of 500,000 slots can take longer than a response window.

**Test.** `challenges_wait_for_the_owed_slots_instead_of_one_query_each`.

**Script.** 0 of 8,000 slashed, with 48 requests for slots. The control passes.

**Cost.** A silent validator delays an agreed query by one hedge delay.
