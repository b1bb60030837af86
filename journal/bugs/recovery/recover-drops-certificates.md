# After a committee change, `recover` dropped the certificates that it was given

**Found by** a model that wrote none of the product, on the released binaries.

**How it showed.** After a change of one stake, `recover --certificate` used a generation twice, or waived no slot although the certificate was of a later period. Honest providers were slashed.

**Cause.** The certificates were authenticated against a chain that knew only the founders, and a filter dropped those that failed.

**Fix.** [One function](../../chain-knowledge.md) authenticates them with the handovers of the genesis file, the directory, the bundle and the files themselves, and fails otherwise. A certificate without its checkpoint had the same hole, and now counts as a lost period if it is beyond the base.
`recover --config` counted its quorum with the first genesis file, and now uses the base's committee. A validator that has joined finds its identifier in the bundle.

**Cost.** A certificate of a committee whose handover nobody holds must be replaced by `--lost-periods` and `--generation`.

**Tests.** `certificate_of_a_changed_committee_counts_or_is_an_error` and `apply_refuses_statements_that_the_own_record_or_a_certificate_contradicts`.
