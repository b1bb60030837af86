# At the end of a period, a batch with an unknown slot was given up as undecided

The full CI showed it: `challenge --from-csv` reported `undecided` instead of `unknown_slot`. In a loop over periods of 80 rounds, release 0.5.0
did so in 2 of 24 runs too, which ruled out the first guess, the new default of `challenge_audit_interval`.

**Cause.** In the last 20 rounds of a period, a challenge expires in the next one, so its slot cannot be rejected finally before that opens. The client
took three partly filed answers for a limit, and gave up.

**Fix.** Those answers count only for a batch that expires in the open period.

**Test.** `customer::partly_filed_batch_at_the_end_of_a_period_awaits_its_final_rejection`.

**Cost.** Under overload, the batches of those rounds are repeated for longer.
