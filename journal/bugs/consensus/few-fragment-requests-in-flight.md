# Too few fragment requests were in flight for a catch-up

**Fixed.** Two open findings had this one cause: seed 12023931, whose validator with an empty disk was not ready after 78 s, and a validator behind a delay of 12 s that never became ready under load.

The trace showed 356 commits arriving in 4 s, and then 17 s until they were evaluated. Each commit needs its own request for its fragments. The requests to one peer had to fit in half of its request queue,
but each counted as the largest possible, 256 references or 9 KiB, although it named two or three. That allowed 14 per peer with the default queue, and 1 with the smallest.

| Case | Requests per round trip | Commits a second | The chain's |
| --- | --- | --- | --- |
| Seed 12023931: three peers, the smallest queue | 3 | About 20 | 10 |
| Three peers, the default queue, a round trip of 12 to 24 s | 42 | About 2 | 10 |

Both earlier guesses were wrong: no request timed out, and the waiting blocks were not the limit. The test of the 12 s link had no load, so it needed no fragment.

Requests now count with their own size. The bytes of the answers in flight keep their separate window. A request for several commits would also work, but needs a new message and a new way to read the log.
Behind the slow link, the simulated validator was 1,800 commits behind after 4 minutes, and is now ready after 95 s. This was not repeated on real processes.
