# `recover` used a generation that its own genesis file showed

**Found by** a model that wrote none of the product, on the released binaries.

**How it showed.** With backups from before a restart and a genesis file from after it, `recover` chose generation 1 again. Each node then found the other manifest in that file, and moved the recovery aside.

**Cause.** Of the file's handovers only the committee was read, and of the `.period` record only the period.

**Fix.** [One function](../../chain-knowledge.md) reads the generation of both. A handover is a certificate, so giving one up needs `--abandon-checkpoint`. The error for a directory whose data was moved aside now lists `before-restart-N` too.

**Test.** `recovery_exceeds_the_generation_of_the_genesis_file_and_of_a_period_record`. It has no cost.
