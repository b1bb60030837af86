# A client that lacks CPU

**Problem.** A load generator without enough CPU sent each submission 7 to 23 times, stayed overloaded after the load had ended, and its
providers were slashed ([one-machine.md](one-machine.md)).

## The cause

The reproduction has 16 idle validators, 10,000 providers, 50,000 `compact` proofs in 20 s and 600 challenges a second. The generator's two threads share one core
with busy loops. Temporary counters gave its actions per 5 s:

| Time, s | Confirmed | Copies | Status queries | Changes of the stream source | Load queries |
| --- | --- | --- | --- | --- | --- |
| 20 | 12,108 | 2,046 | 15,768 | 2,075 | 3,426 |
| 30 | 6,381 | 3,865 | 125,806 | 30,007 | 4,581 |
| 45 | 424 | 40,530 | 114,025 | 46,038 | 170,490 |
| 80, long after the load | 118 | 42,132 | 150,052 | 53,423 | 165,903 |

We had suspected the copies, but status queries rose first. Every timer counted the time that requests and answers spent in the runtime's own queue:

1. A status query looked unanswered, so the session asked another validator, and then more than 1/3 of stake.
2. An answer that had waited looked stale beside the client's newest checkpoint. Its validator became a suspect, and the session changed its stream.
3. Evidence timed out. The load tables truthfully showed idle validators, so it was copied to three of them.
4. With old statuses every deadline looked near, so each session polled every validator.

Each step lengthens the queue. The window for copies is per session, so it does not limit 10,000 small ones. The timeout did follow the best recent
latency, but a minimum says little about a queue whose waits vary by seconds, and the other timers ignored it.

## The mechanism

Before the timer task fires the timeouts that are due at some time, it yields 12 times, which is about as often as a request and its answer pass through
the queue. That time then becomes the *input time*, and the policy compares its timeouts with it instead of the clock. Calls and queries wait in the same way.
On an idle client this adds microseconds. On a starved one, all speculative work slows down as the queue grows, so the feedback is negative.

| Option | Why not |
| --- | --- |
| Add a multiple of the recent timer lateness to each timeout | It needs a window and a factor. After a pause of the process, the timers fire before any sample exists |
| No copies and no suspects while the client is late | A censor would then keep a starved client's evidence |
| Slow the policy's whole clock | Late certificates would look recent, and the estimate of the round would be no upper bound |
| One window for all sessions | It limits only evidence, and queries were most of the load |

Only the chosen one was built. It adds no threshold and deletes none: the existing rules were right, but read the wrong clock.

## Measurements

One run each, in the dev profile, with the counters on.

| Generator | Code | Sends per submission | Slashes, expected / observed | Receipts a second in the stampede |
| --- | --- | --- | --- | --- |
| 0.36 cores, about 90% of its need | Before | 3.80 | 66 / 16,496 | 2,286 |
| The same | After | 1.00 | 75 / 75 | 3,294 |
| 0.17 cores, about 40% of its need, with a margin of 510 rounds and 300 challenges a second | After | 1.01 | 77 / 77 | 1,292 |

**What remains.** A client still needs the CPU for its own obligations before their deadlines. Its proofs do not yield to the responses of its other sessions, and
a request that waits in it for longer than `request_timeout` still counts against the validator.
