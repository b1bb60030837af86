# The confirming session

## Problem

A provider cannot tell an honest receipt from a censor's, and a challenge stream can omit or falsify anything. With a
response window of 40 rounds of 50 ms, the session has under 2 s from a certificate to find a hidden challenge and get its
response to an honest validator. On a healthy network it must still send each obligation once.

The decisions are a synchronous state machine (`crates/client/src/policy`). Its tests run one session in virtual time against 4 to 25
modeled validators of uneven stake. The adversary knows the session's fallback order and takes its first validators, up to just under
1/3 of stake. Rounds take 50 to 100 ms and stall for up to 5 s, and commit times jump or freeze by 3 hours. Unless stated, a figure
below is from 400 seeds of that model, about 19,000 obligations.

## Decisions made before measuring

- **The checkpoint needed a challenge count.** A challenge that is absent from a certified status was either answered or not yet
  committed, and only the untrusted stream said which. `Checkpoint::challenge_count` (aa474e3) separates the two.
- **Checkpoints are dated by the larger of two differences**: commit time, and rounds times the interval. Commit time alone can freeze
  or jump with the validators' clocks. Rounds alone fall behind on a wide-area network, and would need constant re-anchoring.
  Neither was built alone.
- **Suspicion of censorship is per session**, while connection failures are shared. Sharing suspicion would make a load generator's
  40,000 providers look better informed than 40,000 real ones.
- **Evidence is rebuilt for a resubmission**, so one bad proof in a batch of 256 is resent alone, and no submission is kept until confirmed.

## What the model found

**A session without a first status never widened.** Widening depended on the age of the newest status, and there was none. With
hanging first choices it asked one validator every 2 s, and missed 148 of 19,100 obligations. With the first check overdue after one poll
interval it missed none of 143,473 (3,000 seeds).

**The time to an honest receipt was not limited by the width of the resend.** With censors and a checkpoint every 20 rounds, the p99
was 4.06 s against a target of 3 s. My guess was that resends went to further censors.

| Variant | p99 to an honest receipt | Sends per obligation |
| --- | --- | --- |
| Resend to 4 | 4.06 s | 1.17 |
| Resend to 8 (3,000 seeds) | 3.90 s | 1.23 |
| Resend to 4, late status checks use the second choice (3,000 seeds) | 3.86 s | 1.16 |
| The same, resend to 8 (3,000 seeds) | 3.69 s | 1.24 |
| The same, resend to more than 1/3 of stake (3,000 seeds) | 3.69 s | 1.24 |
| **Resend to 8, each late status check uses the next validator** (168ba5f) | **2.96 s** | 1.25 |

I also suspected the scenario's slow checkpoints and tried 12 rounds instead of 20. That still gave 3.2 s, so the fault was the session's
and the scenario went back to 20. A censor served statuses that were late, but not late enough to count as stale, and so delayed the
checkpoint that exposed it. The second choice was a censor too.

**Late certificates looked like censorship.** When evaluation falls 5 s behind, a survey shows that nothing newer exists, so the next
checkpoints are dated late. They then seem to lack obligations that honest validators receipted after their commit. The session made 1.84
sends per obligation, exactly when validators could least afford it. Tracking that delay apart from the date gives 1.004 (3bfcb74).

## On real validators

Ten validators, 50 ms rounds, a window of 40 rounds, 400 providers, 300 challenges a second, and 88% of first choices among the three
faulty validators. One run each at 3bfcb74, on a 32-core machine with a load average of 58 to 82. No run had a violation.

| Fault | Honest receipt p99 / max | Confirmation p99 | Sends per submission |
| --- | --- | --- | --- |
| None | 120 / 137 ms | 546 ms | 1.006 |
| Three censors | 521 / 752 ms | 548 ms | 1.021 |
| Three paused, then partitioned, from 22 rounds before the deadlines; proofs until 20 rounds before | 335 / 863 ms | 576 ms | 1.173 |

## What the model does not catch

Of the six wrong variants in `tools/mutants/client.toml`, the random runs caught five. A status check that never widens passed all 400 seeds
of each scenario. A direct test with 100 validators now covers it. That test also found that each hedge postponed the widening, which is fixed.
