# A test of refusals lost its connection on a busy machine

**Open.** Found by a run of `.ci/run` beside other work, at a load average of about 200 on 32 cores.

**Symptom.** `a_client_that_reads_a_burst_of_refusals_keeps_its_connection` failed once with a broken pipe. It then passed 40 of 40 runs under less load, which shows nothing.

**Probable cause,** by reading. The client sends 4,000 requests at once. If it gets no CPU time while the server answers, the unread refusals exceed the headroom, and the server closes the connection.
`a_client_that_leaves_responses_unread_is_disconnected` requires exactly that for the same number.

**No fix was tried.** The test is unchanged, and the README lists busy machines.
