# The test of overload failed once on a full machine

`challenges_beyond_the_capacity_are_refused_and_slash_no_honest_provider` failed in one of two whole runs of the tests, on a development build after 0.5.0. Its verdicts were exact, but 992,263 of 6.2 million unanswered challenges had no explicit refusal.
The simulator was using every spare core at idle priority, and the load generator was 18.9 s late at p99. We infer that those challenges timed out in the generator, and did not trace it.

Six runs of its workload, each on four cores of its own, refused every unanswered challenge:

| Build | Seconds | Paused rounds | Generator lag p99, ms |
| --- | --- | --- | --- |
| d998935a (0.5.0), release profile | 43 and 77 | 382 and 826 | 1,361 and 111 |
| 625ca75e, release profile | 51 and 157 | 427 and 2,052 | 8 and 48 |
| 625ca75e, as the tests build it | 95 and 95 | 1,192 and 1,190 | 213 and 97 |

The length of the pause varies fivefold, and these runs are too few to say whether the later commit pauses longer.

**This is not fixed.** The test and its workload are unchanged. The test runner now starts fewer tests beside it.
