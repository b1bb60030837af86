# Invented challenges in one stream starved the true responses

**Found by** a model that wrote none of the product. One validator of four streamed 2,000 invented challenges before the true ones, and 9 of 10 true ones were slashed.

**Cause.** A streamed challenge got the deadline "now plus a window", which is earlier than that of every later true one, and kept it through each retry. The session built all of them,
and doubted the stream only after four poll intervals, a whole response window.

**Fix.** Three independent bounds:

- 256 permits cover building and sending on a stream's word. This also bounds the disk work, which no queue order in the sender could.
- In the send queue such a response ranks one window later than its assumed deadline. Ranking it last would put every honest response behind a period's proofs until the next status.
- A certificate refutes a streamed challenge if its round is above the highest that the chain can have reached when the event arrived. The stream's source then becomes a suspect at once.
  A challenge that waits for a permit makes the session ask for a status early. Dates alone are not trusted for this, because they lag when rounds suddenly slow down.

Refuted challenges that never had a permit are dropped. Otherwise they would fill the 16,384 entries, the next stream's true events would be ignored, that stream would be blamed for hiding
them, and the liar would return.

**Tests.** `invented_challenges_cause_few_builds_and_wait_for_a_certified_one`, `certificate_that_refutes_a_streamed_challenge_replaces_the_stream_and_stops_its_work`.

**Script.** 0 of 10 missed; all were answered 11 to 12 s after the flood began. The control passes.

**Cost.** One session answers at most 256 challenges per receipt latency before they are certified. Within two windows of a period's deadline, queued proofs go before streamed responses.

**Remains.** A stream can name identifiers of other providers' challenges. A status cannot tell those from answered ones, so the source is not replaced, and only the first two bounds hold.

**A flapping stream.** A reader suspected that a liar could keep its turn by ending each stream before a certificate refutes it. With 2,000 new invented challenges in streams of 0.2 s, or 300 in streams of 3 s, and no true ones,
the daemon left it after at most 5 streams and missed 0 of 10.

**Superseded.** Sessions now answer only [endorsed terms](../../final-receipt.md), which deleted this fix and its tests.
