"""Promises about certified receipts. Each check yields its violations."""

from collections import defaultdict
from collections.abc import Iterator

from .client.formats import Obligation, ProofId
from .client.receipts import CoverageTerms, FragmentHeader, compute_proof_terms
from .verdicts import Verdicts

# A witness promises only a `due_round` that is this far above the fragment's `round`.
PROMISE_DISTANCES = range(36, 65)


def iterate_fragments(
    verdicts: Verdicts,
) -> Iterator[tuple[Obligation, FragmentHeader, bool]]:
    """Yields each certified receipt for valid evidence, and whether it covers the obligation."""
    proof_terms: dict[int, set[CoverageTerms]] = defaultdict(set)
    for checkpoint in verdicts.checkpoints:
        terms = compute_proof_terms(checkpoint, verdicts.parameters)
        proof_terms[checkpoint.period].add(terms)
    for obligation, attempt in verdicts.attempts.items():
        candidates = (
            proof_terms[obligation.period]
            if isinstance(obligation, ProofId)
            else attempt.response_terms
        )
        for header in attempt.fragments if attempt.evidence == "valid" else ():
            is_covering = any(terms.is_covered_by(header) for terms in candidates)
            yield obligation, header, is_covering


def check_certified_receipts(verdicts: Verdicts) -> Iterator[str]:
    """Covered evidence is never missed, whoever issued the receipt."""
    for obligation, header, is_covering in iterate_fragments(verdicts):
        if is_covering and obligation in verdicts.misses:
            yield f"{obligation} is missing despite a quorum's promise for {header}"


def check_promises(verdicts: Verdicts) -> Iterator[str]:
    """A quorum promises only what the rules allow, and an honest author only what covers."""
    epoch_ends = {
        checkpoint.get_extension().epoch: checkpoint.get_timing().closed_round
        for checkpoint in verdicts.checkpoints
        # A restart ends an epoch early, and applies the promised evidence itself.
        if checkpoint.get_extension().next_epoch
        and not checkpoint.get_extension().restart
    }
    for obligation, header, is_covering in iterate_fragments(verdicts):
        if header.due_round - header.round not in PROMISE_DISTANCES:
            yield f"{header}: expected due_round - round in {PROMISE_DISTANCES}"
        if header.due_round > epoch_ends.get(header.get_epoch(), header.due_round):
            yield f"{header} is due after the end of its epoch"
        # A response can count before any status has certified its terms.
        if (
            isinstance(obligation, ProofId)
            and header.author in verdicts.honest
            and not is_covering
        ):
            yield f"{header} of an honest author does not cover {obligation}"


RECEIPT_CHECKS = {
    "certified_receipts": check_certified_receipts,
    "promises": check_promises,
}
