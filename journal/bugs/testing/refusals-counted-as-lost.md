# Under overload, some challenges were neither refused nor announced (partly open)

**Found in** the project's own runs: 35 and 2 on 100 machines, 239 in a local run whose generator was on time, and a million in one run of `workloads/overload.toml` beside other load.

**One cause, by reading.** `bench` tells a refusal from a timeout by whether the SDK returned within 30 s, and measured that from when the challenge was due. So a generator that lagged by 30 s counted every refusal as lost. That fits the million, but was not confirmed for that run.

**Fix.** The time counts from the call. `challenge_with_an_unknown_result_is_refused_unless_it_has_timed_out` now has a late generator.

**Open.** The small counts had no such lag. Two runs on two busy cores, with counters for each way in which a filing can stay open, had lags of 10 s and lost nothing: all 4,440 and 98 open challenges were refused.
The remaining candidates are a call that really times out, and a filed challenge that the generator never matches with an opening.
