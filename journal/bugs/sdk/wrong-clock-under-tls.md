# A daemon with a wrong clock proved nothing over TLS

**Found by** a model that wrote none of the product. With `https` validators and a daemon whose clock was two hours behind a new certificate, every slot was slashed. The docs had promised that a wrong clock has no effect, and were first weakened instead.

**Cause.** The validity period was checked against the local wall clock, as was the date of a credential.

**Fix.** A certified checkpoint carries the validators' median time, and is authentic over any connection. A certificate that fails by the local clock is checked again at that time. A session that has no such time yet fetches the newest
checkpoint of more than 1/3 of stake, over separate connections that check everything but the validity period and carry no credential. Credentials use that time if the local clock is over five minutes off.

**Rejected.** Ignoring validity periods would make every leaked old key good forever. One validator's checkpoint would let the holder of one such key turn the time back.

**The first version trusted a sample for 60 s,** even one from a halted chain. Another model renewed the certificates during a halt, and the daemon missed a challenge after it. The query now repeats, with a backoff, while both clocks fail and the head does not advance.

**An intermediate certificate** that had expired by the local clock, or was not yet valid, still blocked the query for the time. That query moved the time only into the validity period of the server's own certificate.
It now tries that of each certificate in the chain. Their intersection would be wrong, because servers send expired cross-signatures. `time_query_accepts_a_chain_whose_intermediate_has_the_shortest_validity` shows it.

**Test.** `session_accepts_a_certificate_that_is_valid_at_the_certified_time`, which also shows that a certificate that has expired by both clocks stays refused.

**Script.** No proof is missing in two periods.

**Cost.** A certificate that expires during a halt can be accepted for as long afterwards as the halt had lasted when the session asked. A client without a session still needs a right clock, and gets an error that names the validity.
