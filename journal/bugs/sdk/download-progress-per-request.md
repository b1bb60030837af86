# A download judged its provider by single requests and files

**Found by** three models that wrote none of the product, with real daemons.

| Symptom | Cause |
| --- | --- |
| A silent provider cost one timeout per file, or 8 hours for 1,000 | Only a refused connection was remembered |
| A link of 96 kbit/s stored nothing, and `--timeout 1s` challenged an honest provider | Eight requests shared the link, and each had a deadline for its whole answer |
| A suspended command challenged the rest of its file | Its own pause counted as the provider's silence |
| A proxy's 429 failed a third of the files | Only the daemon's own JSON meant `busy` |
| With 32 files, a provider at 9 KB/s was never challenged | Each file divided the provider's bytes by only its own waiting time |
| Concurrent escalations all gave up | A filing waited for two windows, whatever the others achieved |

**Fix.** Each provider has one meter: the bytes of the last timeout, on a clock that runs only while this process waits for that provider. Waits are cut into ticks, and a tick that took too long counts as two, which is how a suspension disappears.
Below one extent per timeout every file gives up, and below the rate of escalation it is challenged. That replaces the deadline per request, the record of an outage, the time of the last delivery and the meter per file.

**Designs that failed on paper.**

| Design | Why |
| --- | --- |
| Take back the bytes of an answer that proves invalid | One damaged run of 2 MiB would make a healthy provider's rate negative. Invalid answers end their own file instead, and runs shrink when they are slow |
| A limit on requests per provider, starting at one | Two hung files in a row would condemn the provider and all of its intact files. The limit is per file, so the first eight requests are for eight files |
| Drop the running requests at a stall | A store that is still running could append its record after the file was finished. Each request ends by itself |

**What the first version broke.** A router that silently drops open connections cost 31 challenges, because the request's silence and the provider's ended together. A connection that has worked now gets half of the timeout. And two of four concurrent escalations still gave up, on an expired filing instead of an unknown one. Two closed keep-alive connections, a timeout apart, ended a file that had only been refused in between.

A model that had not seen the design then found three more faults in it, two of them regressions:

| Fault | Fix |
| --- | --- |
| 40 lost files at the start of a manifest stalled the provider, and failed its 20 intact files in every run. I had rejected another design for this very effect | A refusal settles an extent, and counts as one. Resetting the meter instead would let a provider trickle between refusals |
| Answers that stopped just short of an extent counted as progress for ever | The bytes of a request that stores nothing are taken back. That is at most one extent, unlike the design above |
| Eight providers behind one slow link each looked eight times too slow | A provider that has sent a byte is charged its share of the running requests. Requiring a recent byte still lost one file of eight, whose connection the others had starved |

**Cost.** A file's first extent travels alone, which adds one round trip. A filing that is repeated after an unknown result can use the quota twice.

**Tests.** `rate_is_that_of_the_last_timeout_whatever_the_number_of_requests`, `suspension_is_no_silence_of_the_provider`, `silent_provider_gets_no_request_after_one_timeout`, `lost_files_do_not_fail_the_intact_ones_of_their_provider`, `answers_that_stop_halfway_are_no_progress` and `refusals_of_a_proxy_fail_no_file_while_others_arrive`. Only its reproducer covers the concurrent escalations.
