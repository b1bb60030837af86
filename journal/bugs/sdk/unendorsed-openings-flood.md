# A stream of unendorsed openings was never blamed, and filled a slow link

**Found by** a model that wrote none of the product. A daemon's first choice hid every challenge, and streamed invented openings without a path. The daemon opened 35 streams from it in 40 s.
On a downlink of 256 kbit/s with a window of 80 rounds, it missed 17 of 36 challenges and was slashed. That slash also occurred before endorsements.

**Causes.** Unendorsed openings closed the stream, but only replays blamed its source, and a closed stream is not blamed for what it hides. The tests that had pinned this were deleted with the defences against invented challenges.
And closing reset only the HTTP/2 stream, while the validator had already written up to a window of 2 MiB, which is 65 s of that link.

**Fix.** After 16 new openings without endorsements, the source loses its turn. If no other session shares the stream, the client closes its sockets to that validator, as it does after an invalid event or one for another provider.

That still slashed the daemon when events or comments were padded to 60 KB. So a line now has at most the size of a real event, and a comment 128 bytes.
The session also suspects the source of such a stream. Marking it as failing was not enough: it passed the next probe, and got 11 streams in 40 s.

**Padding.** A line may have 17 KB with 100 validators. We computed that 17 padded events still take 9 s of such a link. **Wrong guess:** the test that was to pin those 9 s read 4.4 MB, or 139 s, because invented openings from before the status
counted toward the 256 events, not the 16. True events did the same beside a late status, and an honest one has about 5 KB if it starts a batch. The limit of 256 events is now one of 128 KiB, so no size of an event changes what is read.

| Option | Why not |
| --- | --- |
| Refuse an event that is longer than its own encoding | A batch of an unknown committee cannot be verified, and is as good as padding |
| 32 KiB | A status can overtake the stream by two rounds. For the peak's busiest provider that is about 70 KB (computed), so honest validators would be blamed |
| Close a connection whose bytes no request consumes | A cancelled list from an honest validator looks the same. A faulty one can also send packets without any connection, which no client can stop |

**Remains.** An honest validator with a large backlog of old openings can lose its turn once.

**Tests.** `stream_of_unendorsed_openings_is_closed_and_loses_its_turn`, `padding_gives_a_stream_no_larger_share_of_the_link`. No test in the repository covers the closing of sockets on a slow link.
