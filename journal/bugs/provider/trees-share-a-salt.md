# Two files with one salt replaced each other's tree

**Found in** the project's [own notes](mask-key-not-recorded.md), by reading. Nobody has spent the 2^64 hashes.

**Cause.** A `compact` tree and its summary were named by the 128-bit salt. Worse than the rebuilds that the notes expected, a request took the other file's summary for proof that its own file had another commitment.

| Option | Result |
| --- | --- |
| Name every tree by its commitment | A tree has two commitments, so every file needs two names. `index` knows only the digest of an unchanged file, so it would read every file again. Stored trees need renaming |
| Name it by the digest | A slot shows only the salt, so a lost catalog would lose every tree |
| **Keep the salt, and use both commitments only if that name holds another file** | Stored trees stay as they are. A proof costs one more failed `open` |

A summary now counts only if it has the slot's whole commitment, in memory too. `index` trusts no stored tree for a salt that two cataloged digests have.

**Test.** `files_with_one_salt_keep_their_own_trees` stores another file's tree under the salt. The rule in `index` has no test, because that needs a real collision.
