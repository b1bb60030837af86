"""Promises that relate what clients did to the verdicts. Each check yields its violations."""

from collections import Counter
from collections.abc import Iterator

from .client.chain import Chain
from .client.formats import Obligation, ProofId
from .record import Record
from .scenario import Market, get_initial_collateral


class Verdicts:
    """A record with an index of its first history; `check_agreement` covers the others."""

    def __init__(self, record: Record, chain: Chain) -> None:
        self.record = record
        self.parameters = chain.parameters
        self.history = record.histories[0]
        self.checkpoints = [info.checkpoint for info in self.history.checkpoints]
        self.final = self.checkpoints[record.final_index - 1]
        self.misses = self.history.get_misses()
        self.honest = set(record.scenario.list_honest_validators())
        self.owners = Market(record.scenario).get_shard_owners(record.shard)
        self.void_periods = {
            closed.period
            for checkpoint in self.checkpoints
            if (closed := checkpoint.closed_period) and closed.is_void
        }
        self.missed_attempts = {
            obligation: attempt
            for obligation, attempt in record.iterate_attempts()
            if obligation in self.misses
        }

    def is_counted(self, obligation: Obligation) -> bool:
        if obligation in self.misses:
            return False
        if isinstance(obligation, ProofId):
            return obligation.period not in self.void_periods
        return obligation.challenge < self.checkpoints[-1].closed_challenge_end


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
            deadline = (obligation.period + 1) * verdicts.parameters.period_rounds
            if deadline - attempt.due_round < record.scenario.late_start_rounds:
                continue
        if attempt.evidence == "valid":
            yield f"{obligation} of an honest provider is missing: {attempt}"
    for miss in verdicts.history.missed_challenges:
        if miss.slot in verdicts.owners and miss.challenge not in record.responses:
            yield f"the provider never learned of {miss}"


def check_cheaters(verdicts: Verdicts) -> Iterator[str]:
    """Every obligation for which no valid evidence was sent is certified as missing."""
    record = verdicts.record
    for obligation, attempt in record.iterate_attempts():
        if (
            attempt.evidence != "valid" or not attempt.send_count
        ) and verdicts.is_counted(obligation):
            yield f"{obligation} counted without valid evidence: {attempt}"
    for period in range(record.scenario.period_count):
        if unrecorded := verdicts.owners.keys() - record.proofs.get(period, {}).keys():
            yield f"slot {min(unrecorded)} has no recorded attempt in period {period}"
    for period in verdicts.void_periods:
        yield f"period {period} is void, so its cheaters escaped"


def check_answers(verdicts: Verdicts) -> Iterator[str]:
    """An honest validator's answers verify, and its final rejections are true."""
    yield from verdicts.record.invalid_answers
    for obligation, attempt in verdicts.record.iterate_attempts():
        if attempt.evidence != "valid":
            if verdicts.honest.intersection(attempt.receipt_signers):
                yield f"invalid evidence for {obligation} was receipted: {attempt}"
        elif attempt.rejections and (
            set(attempt.rejections) != {"too_late"} or verdicts.is_counted(obligation)
        ):
            yield f"valid evidence for {obligation} was falsely rejected: {attempt}"


def check_challenges(verdicts: Verdicts) -> Iterator[str]:
    """A signed challenge is filed at most once, and an acknowledged one is never lost."""
    record = verdicts.record
    acknowledged: set[int] = set()
    for nonce, filing in enumerate(record.filings):
        identifiers = set(filing.identifiers)
        if len(identifiers) > 1 or identifiers & acknowledged:
            yield f"nonce {nonce} has no unique identifier: {filing}"
        acknowledged |= identifiers
        for identifier in identifiers:
            attempt = record.responses.get(identifier)
            if attempt is None or attempt.slot != filing.slot:
                yield f"{filing} reached its provider as {attempt}"
    unexplained = Counter(
        attempt.slot
        for identifier, attempt in record.responses.items()
        if identifier not in acknowledged
    )
    unexplained -= Counter(
        filing.slot for filing in record.filings if not filing.identifiers
    )
    for slot, count in unexplained.items():
        yield f"slot {slot} got {count} more challenges than were signed"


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
        if (
            slash.sequence != sequence
            or verdicts.owners.get(slash.slot, slash.provider) != slash.provider
        ):
            yield f"{slash} has a wrong sequence or provider"
    for slot, period in expected:
        yield f"the miss of slot {slot} in period {period} was not slashed"


def check_collateral(verdicts: Verdicts) -> Iterator[str]:
    balances = {balance.provider: balance for balance in verdicts.history.balances}
    expected = {provider: get_initial_collateral(provider) for provider in balances}
    for slash in verdicts.history.slashes:
        balance = balances.get(slash.provider)
        if balance and slash.sequence < balance.slash_count:
            amount = min(verdicts.parameters.slash_amount, expected[slash.provider])
            expected[slash.provider] -= amount
            if slash.amount != amount:
                yield f"{slash}: expected amount {amount}"
    for provider, balance in balances.items():
        if balance.collateral != expected[provider]:
            yield f"{balance}: expected collateral {expected[provider]}"


VERDICT_CHECKS = {
    "receipts": check_receipts,
    "confirmations": check_confirmations,
    "honest_providers": check_honest_providers,
    "cheaters": check_cheaters,
    "answers": check_answers,
    "challenges": check_challenges,
    "single_slash": check_single_slash,
    "slashes": check_slashes,
    "collateral": check_collateral,
}
