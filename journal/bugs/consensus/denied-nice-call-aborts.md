# A validator aborted if it might not lower its priority

**Found by** a model that read the [deployment notes](../../deployment.md). A seccomp filter, or a unit that denies `@resources`, makes `nice` fail.

**Cause.** The evaluator's threads expected that any thread may lower its priority, and a panic in a pool's start handler aborts the process. A denied `setrlimit` ended the start too, with an error that named no call.

**Fix.** Both are optimizations, so the node logs a warning and continues. The API already derives its connection limit from the limit that is in effect.

**Test.** `evaluation_keeps_the_normal_priority_if_the_nice_call_is_denied`. Under a seccomp filter that denies the call, a validator of release 0.5.0 aborted, and the new one ran. No test in the repository denies `setrlimit`.
