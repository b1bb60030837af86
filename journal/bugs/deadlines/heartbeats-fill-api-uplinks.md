# Heartbeats and the opening stream filled API uplinks that had sufficed for release 0.4.0 (partly open)

**Found by** a model that wrote none of the product. With 150 daemons, 48 challenges a second and 300 kbit/s for each of four validators' answers, deadlines stayed paused without any fault. When a `max_pause_rounds` of 600 ended, honest daemons were slashed.

**Causes.** A packet capture on a link with room showed 430 kbit/s per validator, of which heartbeats were only a third:

| Answers | kbit/s |
| --- | --- |
| Heartbeats, with one TCP acknowledgement each | 141 |
| The opening stream, in JSON | 126 |
| Receipts | 59 |
| Statuses | 48 |
| Probes, keep-alives, account checks and other acknowledgements | 56 |

Once a link dropped packets, every validator looked faulty. Daemons then asked for three times the statuses, and changed their stream every 7 s, each time with all open challenges again. So the links stayed full at half of the load.

**Fix.** Each row adds to the one above, and is one run of the finder's script on a busy machine.

| Change | Slashes | Paused rounds, of about 1,950 | Challenges filed in 200 s |
| --- | --- | --- | --- |
| A heartbeat every 20 rounds instead of 10 | 1 | 1,584 | not recorded |
| A session that keeps leaving working streams closes its stream | 13 | 1,580 | 4,928 |
| The stream's events are binary, in half the bytes | 0 | 1,315 | not recorded |
| Timeouts and early status checks follow the delay that more than 1/3 of stake has in common | 0 | 1,131 | 7,680 |
| A second run of that, with the final rules for copies | 9 | 946 | 7,648 in 205 s |

**Wrong guesses.** We expected that fewer heartbeats would suffice, but the other traffic alone took 96% of the link. Closing the streams then showed no gain by itself: their reopenings halved, and statuses took the room.

**What remains.** This load now needs about 290 kbit/s (computed), so that link is still full, deadlines pause for about half of the time, and the script still fails in some runs. That is the known issue `full-api-uplinks`. Opening no stream during a common delay was not tried. A heartbeat cannot be rarer within its timeout of 40 rounds, which validators of release 0.5.0 apply too.
Its request leaves in two segments, which causes the acknowledgement. That was not changed.

**Tests.** `session_slows_down_only_while_more_than_a_third_of_stake_answers_slowly`, `session_that_keeps_leaving_working_streams_closes_its_stream_for_a_time`, `binary_opening_events_equal_the_json_ones_in_half_the_bytes` and `every_validator_gets_heartbeats_with_one_open_request`.

**Cost.** A heartbeat may be 2 s late instead of 3 s before a validator misses it. Without its stream, a session learns of a challenge up to 15 s later. For 30 s after a common delay, it leaves a faulty validator up to 3.75 s later. The fallback is unchanged.
