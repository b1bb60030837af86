# What `verify` proves

## Problem

Three known issues had `verify` succeed for something that it had not proved. Each of the first and the last had an expected failure.

1. Two distant checkpoints of different histories gave exit code 0.
2. A receipt from before a recovery, beside a miss from after it, gave `PROOF AGAINST` an honest validator.
3. A slash with a forged provider or amount beside a real miss of version 1 gave exit code 0, with a `NOT VERIFIED` line that no script reads.

## Options

| Option | Result |
| --- | --- |
| Exit code 1 for everything unproved | Rejected. A dispute must tell "forged" from "needs another file", and honest validators serve slashes of version 1 without a proof |
| Exit code 3 for every `NOT VERIFIED` field | Rejected as the default. Release 0.2 wrote `"version": 1` into every evidence file, and those must keep passing. It is what `--strict` does |
| Trust roots that expire, or a history accumulator | Rejected. Neither protects a verifier that has only genesis, unless old evidence stops verifying |
| Exit code 3 for an unproved statement, and [incarnations](version-5-formats.md) in the signatures | Chosen |

## Details that were not obvious

- **A manifest does not join an old checkpoint.** A checkpoint of version 4 far below a manifest can be of a history that an earlier `recover` abandoned. So `--strict` needs hash links for every checkpoint without an identity, and for a bare certificate.
- **A known handover is not a verified file.** `Chain::add_handover` skips a handover whose epoch it knows. Using its result would have called a file with a forged closing checkpoint valid, if a true copy came first. `verify` authenticates each one itself.
- **Abandonment is decided from checkpoints, not from `Chain`.** A manifest whose earlier handovers are absent cannot enter a chain, but still proves its restart. The order of the files then does not matter either.
- **A falling generation needs no manifest.** Generation 0 at a higher index than generation 1 is abandoned.
- **Evidence files carry the manifests before their verdict.** Otherwise two files that `explain` wrote before and after a migration would give exit code 3 together.

## The same mistake elsewhere

| Place | Finding |
| --- | --- |
| Fields that JSON has and the binary encoding lacks: a handover's addresses, sample counts beside another scheme | They would have passed as signed. One comparison with the binary round trip now reports all such fields, also future ones |
| `results` of a submission's response | Removing a `receipted` entry went unreported. It is now `NOT VERIFIED` |
| Simulated signatures | A warning and exit code 0. `--strict` gives 3 |
| Signers' names and stakes | They came from genesis or the latest epoch, and now come from the signing committee |
| `explain --state-directory` | It kept each validator's shortest receipt, which could be of another incarnation and hide the one that accuses |
| `history`, `slashes`, `certificate`, and the slash in `explain` | Read again; each printed field that they call verified is checked |

`changing_any_evidence_field_fails_strict_verification` changes each of more than 150 values, lists and objects of one evidence file.

With the comparison against manifests removed, every test still passed at first, because a falling counter or a second digest caught each of their cases. It is needed only for a skipped generation whose counters
are all below the manifest's, and the test now has that case.

## Cost

On 3 cores of a busy machine, with the optimized test build, `verify --strict` takes 14 ms for one evidence file and 1.9 s for 5,000.
