# The history checker of `bench`

## What is recorded

A run at ten times the market has 20 million proofs and 15 million responses, and the records of its
generators must be small enough to copy between machines. A log of events would take gigabytes.

- **Exceptions only** (everything unlisted was on time and receipted) is smallest, but it cannot tell a
  challenge that was answered from one that no provider ever saw. It was rejected without being built.
- **One byte of flags per obligation** was built. Records merge by bitwise OR, and latencies go into
  histograms. With zstd, each of two generators wrote 6 MB for its half of 20 million slots, without the
  validators' history, which generator 0 adds.

The checker compares misses, not slashes. Under Zipf challenges a hot slot is slashed early in each period,
so a comparison of slashes would hide every later wrong verdict on that slot. Balances come from the
certified provider status, whose checkpoint states its slash count, so they can be checked exactly while
the network keeps slashing.

## Mistakes in the checker

The included workloads and 110 random ones (4 to 13 validators, up to five overlapping faults of all
kinds, periods from 60 rounds) found more errors in the checker than in the product.

| Symptom | Cause | Change |
| --- | --- | --- |
| A certificate lag of 164 rounds after a kill of all validators | Validators write timings lazily, so all had lost them, and the first later certificate stood in | Certificates and timings are sampled during the run. That also compares certificates from before a crash with the final history. |
| "Two digests" for checkpoints that had one | The new sampling continued past the end of the compared history | Those certificates are compared with each other |
| A late certificate with one of four validators voting wrongly and one cut off | Rounds advanced, but no honest quorum existed | The exemption needs an honest quorum |
| One to three unanswered submissions in runs with duplicates and Byzantine faults | A duplicated challenge that only Byzantine validators acknowledged was dropped from the record | It is matched with its notification like any other |

One more was found by reading: a censor acknowledges a challenge under an invented identifier, which
would have indexed the dense record. Only the provider's notification now creates an entry.

## Failures that were CPU starvation

Eleven of the first 60 random workloads reported `honest_provider_slashed`. They ran at a load average of
up to 170 on 32 cores, and in each the generator got 0.04 to 0.11 core and its own lag was 2 to 30 s at
p99. None of them broke a receipt. All eleven passed at a load average of 60 to 100, on a newer build, so the
rerun alone does not isolate the cause. The next 50 had no violation. The counter stays strict: a provider
that is starved of CPU is slashed, and `generator_lag_p99_ms` shows when that is the reason.

## Victims on separate machines

`next_leaders` depends on reputation, which changes every 20 commits, so two machines that ask a moment
apart could kill different sets and together exceed a third of stake. A coordinator would need a command
channel to every machine. Each machine instead computes the schedule of genesis, at the price of
sometimes killing a validator that reputation has demoted. On one machine the live schedule is used.
