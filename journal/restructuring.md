# Preparing the code for epochs

**Problem.** One `Chain` value held the chain id, the committee, the parameters and the addresses, and about 70 calls assumed that
none of them changes. Constants that decide verdicts were spread over two crates. A new field in an answer broke deployed providers.

| Decision | Alternative | Why |
| --- | --- | --- |
| `Chain` is what a process knows: identity, address book and an append-only list of verified epochs. Consensus and the ledger get one `Epoch` | A separate trust store for clients | `Client::new(chain)` and `proof.verify(&chain)` keep their signatures |
| The core moved out of `types` into `protocol` | Move API documents, files and test networks out | Documented programs import `proofledger_types::files`. Consensus sheds them either way |
| One Rust type per format, whose version 1 values keep their bytes | An enum with a variant per version | Stored history needs no migration, and readers have no second code path. The price is several hand-written encodings with markers |
| Queries in JSON; frequent or long answers in Borsh with trailing bytes ignored | A self-describing binary format | It needs no third encoding on the server, and old clients keep theirs |
| Evidence of an unknown epoch verifies against the latest known committee | Handovers in every evidence file | That quorum could forge the handovers too, and a saved API answer stays checkable with genesis alone |

**Wrong guesses.**

- I expected the split to shrink the 141 packages that consensus pulls. The Ed25519 library alone brings 133.
- I first decoded an unknown rejection reason inside `ItemResult`. That made the encoding non-canonical, which the decoder property
  test found. Only the SDK decodes leniently now.

**Not solved.** `Parameters` is still hashed into the chain id field by field. A rule that a version adds goes into `ProtocolConfig`,
but a new genesis parameter needs an extension like that of the checkpoint.
