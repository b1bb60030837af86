# A client avoided an honest validator whose copy was answered first

**Found in** the project's own trace of a partition, in which it hit two distant validators about twice a second.

**Cause.** The original and its copy are answered at the same commit, by whichever validator sees it first. The call took the original's silence at that instant for a failure.

**Fix.** A validator that has accepted a submission in the last 10 s gets one send timeout to accept another. One that has not, such as an equivocator, is avoided at once, as before.

**Test.** `validator_that_answers_just_after_a_copy_is_not_avoided`. There is no script.

**Cost.** A validator that has just begun to order nothing is avoided about 350 ms later. One that holds only some calls of a busy client is not avoided, and costs each of them a timeout.
