# The checks filled the disk

**Found by** a run of `.ci/run` that failed 17 tests with `StorageFull`. A clean run left 47 GB in `target/`.

**Cause.** Every build kept an incremental cache, although only the mutants build twice. In a build of all tests, that cache took 3.3 of 4.8 GB. The mutants' runner then copied its cache and all test binaries four times.

**Fix.** Only the mutants build incrementally. They run in groups that share test binaries, and each job deletes its cache and its binaries after a group. `.ci/run` refuses to start with less than 20 GB free.

A first run still came to about 18 GiB. So the tests are now built without line tables, the mutants' copies share the libraries of other projects, and the data of passed tests and the linter's build are deleted.

| Directory | Peak |
| --- | --- |
| `target/debug` | 1.6 GiB |
| `target/release`, `target/python` | 1.0 and 0.7 GiB |
| `target/mutants` | 8.5 GiB |
| The tests' temporary files | 4.7 GiB |
| All at one time | 14.0 GiB |

`du` sampled them every 20 s during one run on a clean clone, which took 27 minutes and left 6.5 GiB. The 47 GB were not broken down.

**Cost.** The first mutant of each group builds without a cache, and a backtrace in CI names no lines.

**Test.** None. The check of the free space does not notice if the checks grow.
