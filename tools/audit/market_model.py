"""The collateral and ownership rules of docs/reference/protocol.md, applied to one shard's record.

A client knows only bounds on the period of a market operation, and an acceptance can lack a
result. Within those bounds, and only there, the model follows the certified outcome.
"""

from collections import defaultdict

from .client.formats import Checkpoint, ProofId, Slash
from .client.operations import AddCollateral, AssignSlot, MoveSlot, ReleaseSlot
from .record import SentOperation
from .verdicts import Verdicts


def group_slots(owners: dict[int, int]) -> dict[int, list[int]]:
    slots = defaultdict(list)
    for slot, provider in sorted(owners.items()):
        slots[provider].append(slot)
    return slots


def is_committed(sent: SentOperation, period: int, is_observed: bool) -> bool:
    """Returns whether `sent` was committed by the end of `period`."""
    if sent.latest_period is not None and sent.latest_period <= period:
        return True
    return is_observed and sent.earliest_period <= period


class Accounts:
    """Each provider's collateral, from its deposit and the listed slashes."""

    def __init__(self, verdicts: Verdicts) -> None:
        self._initial = verdicts.market.collaterals
        self._slash_amount = verdicts.parameters.slash_amount
        self._slashes: dict[int, list[Slash]] = defaultdict(list)
        for slash in verdicts.history.slashes:
            self._slashes[slash.provider].append(slash)
        # By provider: the first period that has its deposit, and the amount.
        self._deposits: dict[int, tuple[int, int]] = {}
        pending = {
            sent.operation.provider: (sent, sent.operation.amount)
            for sent in verdicts.record.operations
            if isinstance(sent.operation, AddCollateral)
        }
        for balance in sorted(verdicts.record.balances, key=lambda entry: entry.period):
            provider, period = balance.provider, balance.period
            if provider in pending and provider not in self._deposits:
                sent, amount = pending[provider]
                collateral = self.compute_collateral(
                    provider, period, balance.slash_count
                )
                if is_committed(sent, period - 1, balance.collateral > collateral):
                    self._deposits[provider] = period, amount

    def sum_deposits(self, provider: int, period: int) -> int:
        first_period, amount = self._deposits.get(provider, (0, 0))
        return self._initial[provider] + (amount if period >= first_period else 0)

    def compute_collateral(self, provider: int, period: int, slash_count: int) -> int:
        return self.sum_deposits(provider, period) - sum(
            slash.amount
            for slash in self._slashes[provider]
            if slash.sequence < slash_count
        )

    def compute_debt(self, provider: int, slash_count: int) -> int:
        """Sums what the slashes of version 2, which have a time, could not take."""
        return sum(
            self._slash_amount - slash.amount
            for slash in self._slashes[provider]
            if slash.sequence < slash_count and slash.time_ms is not None
        )

    def compute_capacity(self, provider: int, closing: Checkpoint | None) -> int:
        """`closing` opens the period, and is None for genesis."""
        if closing is None:
            return self._initial[provider] // self._slash_amount
        collateral = self.compute_collateral(
            provider, closing.period, closing.slash_count
        )
        collateral -= self.compute_debt(provider, closing.slash_count)
        pending_count = sum(
            slash.sequence >= closing.slash_count and slash.checkpoint <= closing.index
            for slash in self._slashes[provider]
        )
        return max(0, collateral // self._slash_amount - pending_count)


class OwnershipModel:
    """Predicts each period's owners from the certified owners of the period before."""

    def __init__(self, verdicts: Verdicts) -> None:
        self._verdicts = verdicts
        self._accounts = Accounts(verdicts)
        self.slot_operations = {
            sent.operation.slot: sent
            for sent in verdicts.record.operations
            if isinstance(sent.operation, AssignSlot | MoveSlot | ReleaseSlot)
        }
        self._pending_operations = dict(self.slot_operations)
        # By period: the expected owners, and those of the slots released for lack of cover.
        self.owners: list[dict[int, int]] = []
        self.uncovered: list[dict[int, int]] = []
        self._open_period(None, dict(verdicts.genesis_owners))
        for period in range(verdicts.record.scenario.period_count):
            closing = verdicts.closing_checkpoints[period]
            owners = dict(verdicts.record.owners.get(period, {}))
            accepted = self._select_acceptances(closing, owners)
            self._apply_operations(closing, owners)
            self._open_period(closing, owners | accepted)

    def is_replaceable(self, slot: int, origin: str, period: int) -> bool:
        """Returns whether an operation can have ended an offer of `slot` in `period`."""
        sent = self.slot_operations.get(slot)
        return (
            origin != "market"
            and sent is not None
            and sent.earliest_period <= period
            and not is_committed(sent, period - 1, is_observed=False)
        )

    def _get_next_version(self, closing: Checkpoint | None) -> int:
        successor = self._verdicts.checkpoints[closing.index if closing else 0]
        return successor.get_extension().protocol_version

    def _select_acceptances(
        self, closing: Checkpoint, owners: dict[int, int]
    ) -> dict[int, int]:
        accepted, period = {}, closing.period - 1
        for acceptance in self._verdicts.record.acceptances:
            if (acceptance.period, acceptance.evidence) != (period, "valid"):
                continue
            offer, result = acceptance.offer, acceptance.result
            is_observed = (
                self._verdicts.get_owner(offer.slot, closing.period) == offer.provider
            )
            is_certain = result == "applied" and not self.is_replaceable(
                offer.slot, offer.origin, period
            )
            # `too_late` can answer the resubmission of an acceptance that counted.
            if is_certain or (is_observed and result in {"applied", "too_late", None}):
                accepted[offer.slot] = offer.provider
        owed, selected = group_slots(owners), {}
        for provider, slots in group_slots(accepted).items():
            spare_count = self._accounts.compute_capacity(provider, closing) - len(
                owed[provider]
            )
            selected.update(dict.fromkeys(slots[: max(0, spare_count)], provider))
        return selected

    def _apply_operations(self, closing: Checkpoint, owners: dict[int, int]) -> None:
        offers = self._verdicts.record.offers.get(closing.period, {})
        offered_slots = {offer.slot for offer in offers.values()}
        for slot, sent in list(self._pending_operations.items()):
            operation = sent.operation
            provider = (
                operation.provider
                if isinstance(operation, AssignSlot | MoveSlot)
                else None
            )
            is_observed = self._verdicts.get_owner(slot, closing.period) == provider
            # A slot also loses its owner for lack of cover, but then it has an offer.
            if provider is None and slot in offered_slots:
                is_observed = False
            if is_committed(sent, closing.period - 1, is_observed):
                del self._pending_operations[slot]
                if provider is None:
                    owners.pop(slot, None)
                elif self._get_next_version(closing) == 1:
                    owners[slot] = provider

    def _open_period(self, closing: Checkpoint | None, owners: dict[int, int]) -> None:
        verdicts, closed_period = self._verdicts, len(self.owners) - 1

        def is_unproved(slot: int) -> bool:
            is_owed = verdicts.get_owner(slot, closed_period) is not None
            return not (is_owed and verdicts.is_counted(ProofId(slot, closed_period)))

        uncovered = {}
        if self._get_next_version(closing) > 1:
            for provider, slots in group_slots(owners).items():
                capacity = self._accounts.compute_capacity(provider, closing)
                for slot in sorted(slots, key=is_unproved)[capacity:]:
                    uncovered[slot] = owners.pop(slot)
        self.owners.append(owners)
        self.uncovered.append(uncovered)
