# Executing the guides

**Problem.** No test ran a command of the docs. The operator's page had 754 words and no complete sequence of commands, and its only TLS instructions were two commented lines in another page.

| Option | Result |
| --- | --- |
| A test script beside each guide | Rejected: the two drift apart, which is the problem |
| `trycmd` or `cram` | Not tried. Guides need one shell with variables and background processes, repeated commands, and output whose identifiers and times differ in each run |
| Execute every `sh` block | Rejected: some need root, systemd or other machines, and a reader sees no difference between a tested block and a skipped one |
| Execute `console` blocks, controlled by HTML comments | Chosen. About 300 lines of Python, without dependencies |

- **Namespaces instead of port allocation.** Each guide runs under `unshare --net --pid`. It can show the default ports, guides run side by side, and the end of the shell ends all its processes.
- **Numbers match any number** unless a block says `exact`. Otherwise every round and timestamp would need an ellipsis, and the shown output would stop looking real. The cost is that "0 of 4" passes for "4 of 4", so a guide's check of success should be `exact`.
- **`retry` instead of `sleep`**, so that a busy machine makes a guide slower and not wrong.
- A loop's exit code is that of its last command, so the runner also traps `ERR`.
- A command ends where `bash -n` stops complaining. That needs no continuation prompt, so a reader can paste the block.

The operator's guide has 25 commands and takes 41 s on two cores of a busy machine, much of it waiting for Prometheus. With spare cores CI runs the guides beside the tests. Seventeen wrong guides show that the runner can fail.

**Not covered.** The production half of the operator's guide is an `sh` block. [deployment.md](deployment.md) says how it was checked once.
