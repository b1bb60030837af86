# A late `recover` advised stopping a chain that had resumed

**Found by** a model that wrote none of the product.

**How it showed.** A node ran on an empty directory while the others resumed. Its operator then ran `recover`, was told to omit `--from`, and after that to stop every node.

**Cause.** The command did not notice that the own directory had continued from a cutoff that the copy lacks.

**Fix.** It now says that the chain has resumed, and that the node only needs a start. Without `--from` it cannot tell that from a second halt, so the refusal names that case first. Its report also says that lost verdicts return only from more than 1/3 of stake.

**Test.** `late_import_is_refused_with_the_advice_to_start_the_node` fails without the fix. The finder's script omits `--from` whatever the first answer says, and looks for the words "stop every node", so it can still fail. It is a race, and passed in our one run.

**Cost.** None. Before protocol version 4, and until a checkpoint follows the cutoff, only the second message changes.

**Not changed.** The same model saw `/health/ready` fail for good after a `recover` that lost verdicts. That check promises the whole history, and accepting a loss would need a new command, so the README names it with the loss.
