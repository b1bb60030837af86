# Challenges beyond a limit were retried until the timeout

**Found by** the `overload` workload in CI, in one of four runs. It is a regression of the rule that a
challenge beyond a limit gets no final rejection.

**Symptom.** The generator lagged by 15 s, its providers answered late, and 9,042 honest obligations were
slashed. The runs that passed hid the defect. On five cores each, 52d8e0b finished within 75 s with 1.49
sends per submission. The changed code did not finish in 75 s, and needed 5 to 6.

**Cause.** A validator answered `undecided` for a limited challenge whose batch it had sent for another
challenge. The SDK gives up after three `overloaded`, but retries `undecided` for `retry_timeout`. The
limit per provider makes partly filed batches common, so each was resent for 30 s.

**First attempt.** After the commit, a limited challenge got `overloaded`, which is not final either, and
the SDK counted a partly filed answer toward its three refusals. Four runs on five cores each passed, with
1.37 to 1.83 sends. The next CI run failed as before, with 6.14: other failures still caused resends.

**Second attempt.** Every undecided challenge got `overloaded`, and no call resent a challenge while the
network shed. Eight runs on four cores each passed, with 1.17 to 1.42 sends. But a challenge whose wait has
timed out may still be committed, and two validator tests rightly failed. On a busy machine, two runs of the
workload slashed no honest provider, but 25 and 1,314 refusals took over 30 s (see below).

**Fix.** The first attempt, and `file_challenge` resends nothing, whatever failed, while more than 1/3 of
stake sheds challenges. `undecided_challenge_is_not_resent_while_the_network_sheds_others` covers this last rule, and fails without it.

**Tests.** `challenge_beyond_a_limit_gets_no_final_rejection_and_is_reported_if_it_is_filed`, which had
asserted `undecided`, and `partly_filed_batch_is_not_retried_until_the_timeout`. Both were written after the
fix. The failure that came first was the workload's.

**Cost.** A challenge that a later retry would have filed now ends as `UnknownResult`. So can one for an
unknown slot or an exhausted quota in the last 20 rounds of a period, if it shares a batch with a filed one.

**The slow refusals.** The workload gives its four validators one core. With two runs on that core and a machine load of 86 on 32 cores, a log of every call that took over 12 s showed
that filed challenges were as slow as refused ones: 7,895 were filed after 12 to 17 s, and 1,959 ended unknown after 12 to 20 s. Both runs passed, with 1.15 and 1.30 sends each. So the time is probably spent
waiting for starved validators, not in a retry rule, and on a still busier machine the tail reaches the timeout, which the test rightly counts as no answer. The 30 s case itself did not recur.

**Not done.** Counting every `undecided` would turn all of those late rejections into unknown results.

**Wrong guess.** The pause of a session's stream under load was a second suspect, and needed no change.
