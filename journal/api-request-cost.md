# The cost of one API request

**Problem.** With 100 validators on one machine, the API threads took 5.3 of 32 cores.

**Profile.** One validator's share of the stampede, offered to a 4-validator network, was 165 requests/s and
0.037 core: 225 µs a request, against 15 to 20 µs for a point query in a hot loop. Each request made about
four system calls (`epoll_wait`, `recvfrom`, `writev`, and a wake-up of the sequencer). The profile was flat:
31% kernel, and no user-space function above 5%. That points to cold caches, so the gain is in running less
code per request, and above all in fewer requests.

**Change** (bd46753). `POST /v1/submissions` skips the axum router, with its path matching, request
extensions and boxed layers. The connection's context is one `Arc`, and HTTP/2 responses have no `Date`.

Two single-validator networks of each version ran side by side at a load average of 96, each with
`h2load --rps 100`. The submission had an unknown signer, so the figure excludes signatures and the sequencer.
CPU time of the API thread per request:

| Request | Before (µs) | After (µs) |
| --- | --- | --- |
| Submission, 6 samples | 361 (319 to 399) | 328 (298 to 359) |
| Certified status, still routed, 4 samples | 318 (285 to 353) | 322 (281 to 348) |

The bypass gains about 9%, with overlapping ranges. The other two changes, which alone apply to the second
row, gain nothing measurable. Statuses and streams stay in the router, because the SDK merges them into few
requests.
