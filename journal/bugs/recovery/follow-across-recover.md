# `slashes --follow` skipped slashes across `recover`

A model that wrote none of the product found it on the real system. It skipped 8 of 33 slashes, had printed 8 that the chain no longer
contained, and said that the list was current.

**Cause.** It waited while the head was below its cursor, and forgot the last checkpoint that it had read before it compared hash chains.

**Fix.** Before each read, more than 1/3 of stake must confirm that the checkpoint of the last slash read is still on the chain. Otherwise
the command exits with `FORK`. One certificate would not do, because those of the discarded history are authentic.

**Test.** `slashes::follower_reports_that_printed_slashes_were_discarded`. The script that showed the bug now passes, with and without its
control.

**Cost.** One request per second, and a survey of all validators when that shows a new slash, or after 10 s.

A job that was stopped during the `recover` and resumes with `--cursor` has no checkpoint to compare. It must export again from the start.
