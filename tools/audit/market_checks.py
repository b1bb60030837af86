"""Promises about collateral, offers and ownership. Each check yields its violations."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from .client.operations import AssignSlot, MoveSlot, ReleaseSlot
from .market_model import Accounts, OwnershipModel, is_committed
from .scenario import AMPLE_COLLATERAL
from .verdicts import Verdicts

# A validator that stops also answers its open requests with an early `undecided`.
MAX_INTERRUPTED_REQUESTS = 2


def check_collateral(verdicts: Verdicts) -> Iterator[str]:
    accounts = Accounts(verdicts)
    burned: Counter[int] = Counter()
    for previous, checkpoint in pairwise(verdicts.checkpoints):
        for slash in verdicts.history.slashes[
            previous.slash_count : checkpoint.slash_count
        ]:
            if (provider := slash.provider) in verdicts.providers:
                collateral = (
                    accounts.sum_deposits(provider, previous.period) - burned[provider]
                )
                amount = min(verdicts.parameters.slash_amount, collateral)
                burned[provider] += amount
                if slash.amount != amount:
                    yield f"{slash}: expected amount {amount}"
    for balance in verdicts.record.balances + verdicts.history.balances:
        expected = accounts.compute_collateral(
            balance.provider, balance.period, balance.slash_count
        )
        if balance.collateral != expected:
            yield f"{balance}: expected collateral {expected}"


def check_debt(verdicts: Verdicts) -> Iterator[str]:
    """A slash of version 2 falls short only after a late miss, and the rest becomes debt."""
    history, accounts = verdicts.history, Accounts(verdicts)
    for provider in verdicts.providers:
        debt = history.debts.get(provider, 0)
        minimum = accounts.compute_debt(provider, verdicts.final.slash_count)
        maximum = accounts.compute_debt(provider, len(history.slashes))
        if not minimum <= debt <= maximum:
            yield f"provider {provider} has debt {debt}: expected {minimum} to {maximum}"
    providers_with_late_miss = set()
    for slash in history.slashes:
        cause = verdicts.checkpoints[slash.checkpoint - 1]
        closing = verdicts.closing_checkpoints.get(slash.period)
        if closing and cause.index > closing.index:
            providers_with_late_miss.add(slash.provider)
        # A period that version 1 opened has no cover, even if a migration follows.
        opening = verdicts.closing_checkpoints.get(slash.period - 1)
        first = verdicts.checkpoints[opening.index if opening else 0]
        if (
            slash.amount < verdicts.parameters.slash_amount
            and first.get_extension().protocol_version > 1
            and slash.provider not in providers_with_late_miss
        ):
            yield f"{slash} was not covered by collateral"


def check_ownership(verdicts: Verdicts) -> Iterator[str]:
    """A slot changes its provider exactly as operations, acceptances and cover require."""
    for period, expected in enumerate(OwnershipModel(verdicts).owners):
        owners = verdicts.record.owners.get(period, {})
        for slot in {slot for slot, _ in owners.items() ^ expected.items()}:
            yield f"slot {slot} has provider {owners.get(slot)} in period {period}: expected {expected.get(slot)}"


def check_offers(verdicts: Verdicts) -> Iterator[str]:
    """Each offer has a cause, and each cause has an offer until it is accepted."""
    record, model = verdicts.record, OwnershipModel(verdicts)
    last_period = record.scenario.period_count
    # By (slot, provider, origin): the periods in which such an offer must be certified.
    causes: dict[tuple[int, int, str], list[int]] = {}
    for slot, sent in model.slot_operations.items():
        if isinstance(sent.operation, AssignSlot | MoveSlot):
            provider = sent.operation.provider
            periods = causes[slot, provider, "market"] = []
            for period in range(last_period + 1):
                if verdicts.get_owner(slot, period) == provider:
                    break
                if sent.latest_period is not None and period > sent.latest_period:
                    periods.append(period)
    for first_period, uncovered in enumerate(model.uncovered):
        for slot, provider in uncovered.items():
            origin = "insufficient_collateral"
            periods = causes.setdefault((slot, provider, origin), [])
            operation = model.slot_operations.get(slot)
            for period in range(first_period, last_period + 1):
                is_operated = operation and operation.earliest_period <= period
                if is_operated or verdicts.get_owner(slot, period) == provider:
                    break
                periods.append(period)
    seen = set()
    for period, offers in record.offers.items():
        for offer in offers.values():
            cause = offer.slot, offer.provider, offer.origin
            seen.add((cause, period))
            content = record.scenario.derive_content(offer.slot)
            if period <= last_period and (
                cause not in causes or offer.content != content
            ):
                yield f"{offer} in period {period} has no cause"
            release = model.slot_operations.get(offer.slot)
            if (
                release
                and isinstance(release.operation, ReleaseSlot)
                and is_committed(release, period - 1, is_observed=False)
            ):
                yield f"{offer} in period {period} was not withdrawn by {release}"
    for cause, periods in causes.items():
        for period in periods:
            if (cause, period) not in seen:
                yield f"period {period} lacks the offer (slot, provider, origin) = {cause}"


def check_acceptances(verdicts: Verdicts) -> Iterator[str]:
    """No invalid acceptance is applied, and no valid one is falsely rejected."""
    model = OwnershipModel(verdicts)
    for acceptance in verdicts.record.acceptances:
        offer, period = acceptance.offer, acceptance.period
        if offer.is_accepted:
            yield f"{offer} was accepted in period {period} before its provider signed"
        if acceptance.evidence != "valid":
            if acceptance.result == "applied":
                yield f"invalid evidence counted: {acceptance}"
            continue
        expected = {None, "applied", "too_late"}
        if (
            verdicts.market.collaterals[offer.provider] == AMPLE_COLLATERAL
            and acceptance.refusal_count > MAX_INTERRUPTED_REQUESTS
        ):
            yield f"refused despite ample collateral: {acceptance}"
        if model.is_replaceable(offer.slot, offer.origin, period):
            expected.add("unknown_offer")
        if acceptance.result not in expected:
            yield f"falsely rejected: {acceptance}"
        owner, next_owner = (
            verdicts.record.owners.get(number, {}).get(offer.slot)
            for number in (period, period + 1)
        )
        if acceptance.result == "too_late" and owner != next_owner == offer.provider:
            yield f"rejected, but its provider owes the slot: {acceptance}"


def check_operations(verdicts: Verdicts) -> Iterator[str]:
    """No operation has a final rejection while a later version could still apply it."""
    for rejected in verdicts.record.rejected_operations:
        if rejected.reason != "undecided" and not rejected.is_sequence_used:
            yield f"rejected, but its sequence is unused: {rejected}"


MARKET_CHECKS = {
    "collateral": check_collateral,
    "debt": check_debt,
    "ownership": check_ownership,
    "offers": check_offers,
    "acceptances": check_acceptances,
    "operations": check_operations,
}
