"""Promises that relate what clients did to the verdicts. Each check yields its violations."""

from collections import Counter
from collections.abc import Container, Iterator
from itertools import pairwise

from .client.formats import Obligation, ProofId, Slash
from .schedule_checks import get_closed_deadline
from .verdicts import Verdicts


def check_receipts(verdicts: Verdicts) -> Iterator[str]:
    for obligation, attempt in verdicts.missed_attempts.items():
        if verdicts.honest.intersection(attempt.receipt_signers):
            yield f"{obligation} is missing despite an honest receipt: {attempt}"


def check_confirmations(verdicts: Verdicts) -> Iterator[str]:
    for obligation, attempt in verdicts.missed_attempts.items():
        if attempt.is_confirmed:
            yield f"{obligation} is missing although a certified status counted it"


def check_honest_providers(verdicts: Verdicts) -> Iterator[str]:
    """Neither a censor nor a failed validator causes a miss of timely, valid evidence."""
    record = verdicts.record
    for obligation, attempt in verdicts.missed_attempts.items():
        if isinstance(obligation, ProofId):
            deadline = get_closed_deadline(
                verdicts.closing_checkpoints[obligation.period]
            )
            if deadline - attempt.due_round < record.scenario.late_start_rounds:
                continue
        if attempt.evidence == "valid":
            yield f"{obligation} of an honest provider is missing: {attempt}"
    for miss in verdicts.history.missed_challenges:
        if (
            miss.slot in verdicts.slots
            and miss.challenge not in verdicts.first_challenges
        ):
            yield f"the provider never learned of {miss}"


def check_cheaters(verdicts: Verdicts) -> Iterator[str]:
    """Every obligation for which no valid evidence was sent is certified as missing."""
    record = verdicts.record
    for obligation, attempt in verdicts.attempts.items():
        if (
            attempt.evidence != "valid" or not attempt.send_count
        ) and verdicts.is_counted(obligation):
            yield f"{obligation} counted without valid evidence: {attempt}"
    for period in range(record.scenario.period_count):
        owners = record.owners.get(period, verdicts.genesis_owners)
        if unrecorded := owners.keys() - record.proofs.get(period, {}).keys():
            yield f"slot {min(unrecorded)} has no recorded attempt in period {period}"
    for period in verdicts.void_periods:
        yield f"period {period} is void, so its cheaters escaped"


def check_answers(verdicts: Verdicts) -> Iterator[str]:
    """An honest validator's answers verify, and its final rejections are true."""
    yield from verdicts.record.invalid_answers
    for obligation, attempt in verdicts.record.iterate_attempts():
        if attempt.evidence != "valid":
            authors = (header.author for header in attempt.fragments)
            if verdicts.honest.intersection([*attempt.receipt_signers, *authors]):
                yield f"invalid evidence for {obligation} was receipted: {attempt}"
        elif attempt.rejections and (
            set(attempt.rejections) != {"too_late"} or verdicts.is_counted(obligation)
        ):
            yield f"valid evidence for {obligation} was falsely rejected: {attempt}"


def check_challenges(verdicts: Verdicts) -> Iterator[str]:
    """A challenge is filed at most once, not after a final rejection, and never lost."""
    record = verdicts.record
    acknowledged: set[int] = set()
    for nonce, filing in enumerate(record.filings):
        identifiers = set(filing.identifiers)
        if len(identifiers) > 1 or identifiers & acknowledged:
            yield f"nonce {nonce} has no unique identifier: {filing}"
        acknowledged |= identifiers
        if filing.is_limited and not verdicts.final.get_timing().saturated_rounds:
            yield f"{filing} was limited although no commit was saturated"
        if identifiers and filing.unowned_period is not None:
            yield f"{filing} was both filed and rejected"
        if not verdicts.first_challenges.keys() >= identifiers:
            yield f"{filing} never reached its provider"
    unexplained = Counter(
        attempt.slot
        for identifier, attempt in record.responses.items()
        if identifier not in acknowledged
    )
    unexplained -= Counter(
        filing.slot
        for filing in record.filings
        if not filing.identifiers and filing.unowned_period is None
    )
    for slot, count in unexplained.items():
        yield f"slot {slot} got {count} more challenges than were signed and not rejected"


def check_single_slash(verdicts: Verdicts) -> Iterator[str]:
    counts = Counter((slash.slot, slash.period) for slash in verdicts.history.slashes)
    for (slot, period), count in counts.items():
        if count > 1:
            yield f"slot {slot} was slashed {count} times in period {period}"


def check_slashes(verdicts: Verdicts) -> Iterator[str]:
    """Every miss up to the final checkpoint is slashed, and every slash follows its miss."""
    history, final = verdicts.history, verdicts.final
    missed_pairs = {
        miss.challenge: (miss.slot, miss.period) for miss in history.missed_challenges
    }
    expected = {
        pair
        for challenge, pair in missed_pairs.items()
        if challenge < final.closed_challenge_end
    }
    for period in range(final.period):
        expected.update((slot, period) for slot in history.missing_slots[period])
    for sequence, slash in enumerate(history.slashes):
        pair = slash.slot, slash.period
        expected.discard(pair)
        cause = verdicts.checkpoints[slash.checkpoint - 1]
        if slash.challenge is None:
            closed = cause.closed_period
            has_miss = (
                ProofId(*pair) in verdicts.misses
                and closed is not None
                and closed.period == slash.period
            )
        else:
            has_miss = (
                missed_pairs.get(slash.challenge) == pair
                and cause.closed_challenge_start
                <= slash.challenge
                < cause.closed_challenge_end
            )
        if not has_miss or sequence < cause.slash_count:
            yield f"{slash} does not follow a certified miss"
        is_in_shard = (
            slash.slot in verdicts.slots or slash.provider in verdicts.providers
        )
        if slash.sequence != sequence or (
            is_in_shard and verdicts.get_owner(*pair) != slash.provider
        ):
            yield f"{slash} has a wrong sequence or provider"
    for slot, period in expected:
        yield f"the miss of slot {slot} in period {period} was not slashed"


def check_slash_times(verdicts: Verdicts) -> Iterator[str]:
    """From version 2, a slash has a time between its checkpoint's and the previous one's."""
    for previous, checkpoint in pairwise(verdicts.checkpoints):
        expected: Container[int | None] = [None]
        if checkpoint.get_extension().protocol_version > 1:
            expected = range(previous.commit_time_ms, checkpoint.commit_time_ms + 1)
        for slash in verdicts.history.slashes[
            previous.slash_count : checkpoint.slash_count
        ]:
            if slash.time_ms not in expected:
                yield f"{slash}: expected time_ms in {expected}"


def compute_verdict(verdicts: Verdicts, obligation: Obligation) -> str:
    if obligation in verdicts.misses:
        return "missing"
    if isinstance(obligation, ProofId):
        checkpoint = verdicts.closing_checkpoints[obligation.period]
        owner = verdicts.get_owner(obligation.slot, obligation.period)
        verdict = "not_owed" if owner is None else "proved"
    else:
        checkpoint, verdict = (
            verdicts.find_deciding_checkpoint(obligation.challenge),
            "answered",
        )
    return verdict if checkpoint.get_extension().protocol_version > 1 else "not_missing"


def check_verdicts(verdicts: Verdicts) -> Iterator[str]:
    """Sampled verdicts and slot histories match the lists, the owners and the filings."""
    last = verdicts.checkpoints[-1]
    slashes = {(slash.slot, slash.period): slash for slash in verdicts.history.slashes}

    def compare_slash(proof: ProofId, slash: Slash | None) -> Iterator[str]:
        """Skips slashes after the final checkpoint, which only some histories have."""
        expected = slashes.get((proof.slot, proof.period))
        known = expected or slash
        if known and known.sequence < verdicts.final.slash_count and slash != expected:
            yield f"{proof} was served with {slash}: expected {expected}"

    def compare_provider(proof: ProofId, provider: int | None) -> Iterator[str]:
        """From version 3, a missing proof names its provider."""
        if proof in verdicts.misses and proof.slot in verdicts.slots:
            closing = verdicts.closing_checkpoints[proof.period]
            expected = verdicts.get_owner(proof.slot, proof.period)
            if closing.get_extension().protocol_version > 2 and provider != expected:
                yield f"{proof} names provider {provider}: expected {expected}"

    for history in verdicts.record.histories:
        for sample in history.verdict_samples:
            obligation = sample.obligation.get_variant()
            if isinstance(obligation, ProofId):
                yield from compare_slash(obligation, sample.slash)
                yield from compare_provider(obligation, sample.missing_provider)
            elif obligation.challenge >= last.closed_challenge_end:
                continue
            elif sample.verdict == "answered":
                slot = verdicts.challenged_slots.get(obligation.challenge)
                if slot not in (None, sample.challenged_slot):
                    yield f"{sample}: expected slot {slot}"
            if sample.verdict != (verdict := compute_verdict(verdicts, obligation)):
                yield f"{sample}: expected {verdict}"
        for slot, entries in history.slot_histories.items():
            served = {entry.period: entry for entry in entries}
            for period in range(verdicts.record.scenario.period_count):
                proof, entry = ProofId(slot, period), served.get(period)
                if entry is None:
                    if verdicts.get_owner(slot, period) is not None:
                        yield f"the history of slot {slot} lacks period {period}"
                    continue
                yield from compare_slash(proof, entry.slash)
                yield from compare_provider(proof, entry.provider)
                verdict = compute_verdict(verdicts, proof)
                time_ms = verdicts.closing_checkpoints[period].commit_time_ms
                if (entry.verdict, entry.time_ms) != (verdict, time_ms):
                    yield f"slot {slot} has {entry}: expected {verdict} at {time_ms}"


VERDICT_CHECKS = {
    "receipts": check_receipts,
    "confirmations": check_confirmations,
    "honest_providers": check_honest_providers,
    "cheaters": check_cheaters,
    "answers": check_answers,
    "challenges": check_challenges,
    "single_slash": check_single_slash,
    "slashes": check_slashes,
    "slash_times": check_slash_times,
    "verdicts": check_verdicts,
}
