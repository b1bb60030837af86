# One guide per role

**Problem.** The pages for providers, marketplaces and the SDK had 5,500, 4,500 and 5,800 words, in which tasks alternated with limits and internals. No test ran their commands, or those of a recovery, a migration or a committee change.

| Option | Result |
| --- | --- |
| Shorten the pages | Rejected: nearly every sentence was a rule that somebody needs |
| Put the steps first and the rules below, on one page | Rejected: a reader cannot tell where to stop, and an operator in an emergency scrolls through a safety argument |
| A guide with the steps, and a reference or design page that keeps the rules and their headings | Chosen. A script moved the sections and repointed the links by their anchors |

| Guide | What it runs on | Time on two cores, three guides at once |
| --- | --- | --- |
| Providers, auditors | `devnet` | 30 to 37 s, 10 s |
| Marketplace | One validator, which the guide founds | 47 s |
| Recovery, committee | `tools/guides/start-network.sh`, because `devnet` owns its processes, and these guides stop and start them | 15 to 17 s, 29 s |
| Upgrading | The stored network of release 0.4.0 | 5 s |
| SDK | Not executed. A new project takes 75 s to build, so its Rust blocks are doctests. Its steps were followed once against `devnet` |  |

The emergency guides show one operator's commands, and hidden commands play the others. Showing loops over all four was rejected, because no real operator has those directories.

**What running them found.**

- The SDK's first example used `TokenEvidence`, which compiles, but which a network with the default scheme never accepts.
- The doctests had stopped running when CI moved to nextest, which does not run them.
- `provider maintenance` took 34 s with periods of 8 s, although the page said "half a period". The interval begins `challenge_lifetime_rounds` after its announcement.
- A wrong guess: changing a slash's amount in an evidence file should make `verify` fail. The file that `explain` writes for a missed proof has no amount, so the guide changes the provider instead.

**"Opening"** meant a group of challenges, a sample with its Merkle path and the start of a period. The first is in the API's paths and fields, which are released, so it keeps the word. The others are now "inclusion proof" and "the start of a period". The source still has `ChunkOpening` and `open_leaves`, which are public in the SDK.
