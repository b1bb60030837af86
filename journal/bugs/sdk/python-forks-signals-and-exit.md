# Python hung in a forked worker, aborted in a signal handler, and crashed at exit

A model that wrote none of the product showed it on the real system. `verify_files` never returned in a worker whose parent had called it. A handler
that used the client aborted the interpreter. A waiting daemon thread caused SIGSEGV at exit.

**Cause.** A forked child lacks the threads of the global pool. Handlers ran inside the runtime. Every thread attached to the interpreter each 100
ms, also after its finalization.

**Fix.** Each verification has its own pool. The main thread runs a call on another thread and only checks for signals, and other threads never
attach during a call. Running the handler between two polls on the same thread was rejected: the suspended call can hold a lock that the handler
needs.

**Test.** `test_forked_process_verifies_files`, `test_signal_handler_can_use_the_client` and `test_waiting_daemon_thread_survives_the_exit`.

**Cost.** One thread per call of the main thread.
