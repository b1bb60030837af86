"""Replays the event log by the rules of docs/reference/lifecycle.md, and reports where the ledger departs from them."""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from .billing_history import History
from .client import formats, operations
from .client.chain import Chain, VerificationError
from .client.events import (
    AuthoritySigned,
    Event,
    MarketSigned,
    OperationEvent,
    ProviderSigned,
    SlotChange,
    Withdrawal,
)
from .client.formats import Hex, SlotState, WithdrawalRequest

DEFAULT_EXIT_NOTICE_PERIODS = 168
DEFAULT_UNBONDING_PERIODS = 336


@dataclass
class Account:
    collateral: int
    pending_deposit: int = 0
    debt: int = 0
    withdrawn_total: int = 0
    # The greatest value of `set_withdrawn_total` in the open period.
    requested_total: int = 0
    request: WithdrawalRequest | None = None


@dataclass
class BillingModel:
    """It supports a chain that starts in version 5 and keeps its `slash_amount`."""

    history: History
    chain: Chain
    # Each has the name of its check, and a description.
    violations: list[tuple[str, str]] = field(default_factory=list)
    # Whether a recovery can have waived a slot in a period.
    is_waivable: Callable[[int, int], bool] = lambda slot, period: False

    def __post_init__(self) -> None:
        registry = self.history.registry
        self.accounts = [Account(entry.collateral) for entry in registry.providers]
        self.keys: dict[tuple[str, int], list[Hex]] = defaultdict(list)
        self.keys["market", 0].append(self.history.market_public_key)
        for index, provider in enumerate(registry.providers):
            self.keys["provider", index].append(provider.public_key)
        for index, customer in enumerate(registry.customers):
            self.keys["customer", index].append(customer.public_key)
        self.authority = operations.SetAuthority(1, [self.history.market_public_key])
        self.states = [
            SlotState(
                slot.provider, None, slot.content.commitment, slot.content.size_bytes
            )
            for slot in registry.slots
        ]
        self.release_periods: dict[int, int] = {}
        self.refunded_slashes: set[int] = set()
        self.slash_count = 0

    def check_equal(
        self, check: str, name: str, actual: object, expected: object
    ) -> None:
        if actual != expected:
            self.violations.append((check, f"{name} is {actual}, expected {expected}"))

    def replay_history(self) -> None:
        events = defaultdict(list)
        for event in self.history.events:
            events[event.period].append(event)
        for period in range(self.history.checkpoint.period + 1):
            if period:
                self.apply_slashes(self.history.closing_checkpoints[period - 1])
            self.open_period(period, events[period])
            for event in events[period]:
                if event.body.operation:
                    self.apply_operation(event, event.body.operation)
            if period < len(self.history.slot_results):
                self.check_states(period)
        self.apply_slashes(self.history.checkpoint)
        for status in self.history.statuses:
            self.check_status(status)

    def check_states(self, period: int) -> None:
        for slot, verdict, state in self.history.slot_results[period]:
            name = f"slot {slot} in period {period}"
            self.check_equal("slot_states", name, state, self.states[slot])
            self.check_equal(
                "slot_states",
                f"whether {name} is owed",
                verdict != "not_owed",
                state.provider is not None
                and not (verdict == "not_owed" and self.is_waivable(slot, period)),
            )

    def apply_slashes(self, checkpoint: formats.Checkpoint) -> None:
        full_amount = self.history.parameters.slash_amount
        for slash in self.history.slashes[self.slash_count : checkpoint.slash_count]:
            account = self.accounts[slash.provider]
            self.check_equal(
                "balances",
                f"the amount of {slash}",
                slash.amount,
                min(full_amount, account.collateral),
            )
            account.collateral -= slash.amount
            account.debt += full_amount - slash.amount
        self.slash_count = checkpoint.slash_count

    def open_period(self, period: int, events: list[Event]) -> None:
        for account in self.accounts:
            account.collateral += account.pending_deposit
            account.pending_deposit = 0
        changes = [
            event.body.slot_changed for event in events if event.body.slot_changed
        ]
        self.apply_slot_changes(period, changes)
        actual = [event.body.withdrawal for event in events if event.body.withdrawal]
        expected = self.raise_totals() + self.pay_withdrawals(period, actual)
        self.check_equal(
            "withdrawals",
            f"the list of withdrawals of period {period}",
            actual,
            expected,
        )

    def apply_slot_changes(self, period: int, changes: list[SlotChange]) -> None:
        for change in changes:
            state = self.states[change.slot]
            previous = change.previous_provider, change.previous_customer
            self.check_equal(
                "slot_states",
                f"the state before {change}",
                previous,
                (state.provider, state.customer),
            )
            if change.reason == "notice_ended":
                self.check_equal(
                    "releases",
                    f"the period of {change}",
                    period,
                    self.release_periods.get(change.slot),
                )
            if change.provider != state.provider:
                self.release_periods.pop(change.slot, None)
            self.states[change.slot] = replace(
                state, provider=change.provider, customer=change.customer
            )
        overdue = [slot for slot, due in self.release_periods.items() if due == period]
        self.check_equal(
            "releases",
            f"the list of slots that outlast their notice in period {period}",
            overdue,
            [],
        )

    def raise_totals(self) -> list[Withdrawal]:
        withdrawals = []
        for provider, account in enumerate(self.accounts):
            if (amount := account.requested_total - account.withdrawn_total) > 0:
                added_debt = max(0, amount - account.collateral)
                account.collateral -= amount - added_debt
                account.debt += added_debt
                account.withdrawn_total += amount
                account.request = None
                withdrawals.append(
                    Withdrawal(provider, amount, account.withdrawn_total, added_debt)
                )
        return withdrawals

    def count_slashable_pairs(self, provider: int, period: int) -> int:
        """Counts the slots owed in `period`, and the earlier pairs that were slashed after its opening."""
        owed_count = sum(state.provider == provider for state in self.states)
        return owed_count + sum(
            slash.provider == provider and slash.period < period
            for slash in self.history.slashes[self.slash_count :]
        )

    def pay_withdrawals(
        self, period: int, actual: list[Withdrawal]
    ) -> list[Withdrawal]:
        withdrawals = []
        for provider, account in enumerate(self.accounts):
            if account.request is None or account.request.period != period:
                continue
            reserved = (
                self.history.parameters.slash_amount
                * self.count_slashable_pairs(provider, period)
            )
            amount = min(
                account.request.amount,
                max(0, account.collateral - account.debt - reserved),
            )
            closing = self.history.closing_checkpoints[period - 1]
            if closing.closed_challenge_end < closing.challenge_count:
                # A challenge that was answered later has reserved more, and no log shows it.
                amount = min(
                    amount,
                    sum(paid.amount for paid in actual if paid.provider == provider),
                )
            account.request = None
            account.collateral -= amount
            account.withdrawn_total += amount
            if amount:
                withdrawals.append(
                    Withdrawal(provider, amount, account.withdrawn_total, 0)
                )
        return withdrawals

    def apply_operation(self, event: Event, body: OperationEvent) -> None:
        signed, name = body.signed.get_variant(), f"event {event.sequence}"
        if isinstance(signed, AuthoritySigned):
            signer_count = len(set(signed.signers) & set(self.authority.public_keys))
            self.check_equal(
                "keys",
                f"whether {name} has a threshold",
                signer_count >= self.authority.threshold,
                True,
            )
        else:
            owner = (
                ("market", 0)
                if isinstance(signed, MarketSigned)
                else ("provider", signed.provider)
            )
            self.check_equal(
                "keys",
                f"the key_index of {name}",
                signed.key_index,
                len(self.keys[owner]) - 1,
            )
        if body.rejection:
            return
        if isinstance(signed, MarketSigned):
            self.apply_market_operation(signed.decode_operation())
        elif isinstance(signed, AuthoritySigned):
            self.apply_authority_action(signed.decode_operation(), signed.signers)
        else:
            self.apply_provider_action(signed, event.period)

    def apply_market_operation(self, operation: operations.MarketOperation) -> None:
        match operation:
            case operations.RegisterProvider(provider, record):
                self.accounts.append(Account(record.collateral))
                self.keys["provider", provider].append(record.public_key)
            case operations.RegisterCustomer(customer, customer_record):
                self.keys["customer", customer].append(customer_record.public_key)
            case operations.AddCollateral() | operations.Deposit():
                self.accounts[operation.provider].pending_deposit += operation.amount
            case operations.AssignSlot(_, operations.SlotRecord(_, content)):
                self.states.append(
                    SlotState(None, None, content.commitment, content.size_bytes)
                )
            case operations.RefundSlash(sequence, provider, amount):
                is_valid = (
                    sequence < len(self.history.slashes)
                    and sequence not in self.refunded_slashes
                )
                self.check_equal(
                    "refunds",
                    f"whether {operation} is the first refund of a slash",
                    is_valid,
                    True,
                )
                self.refunded_slashes.add(sequence)
                self.accounts[provider].pending_deposit += amount
            case operations.RotateKey():
                self.rotate_key(operation)

    def rotate_key(self, rotation: operations.RotateKey) -> None:
        [owner] = rotation.account.items()
        keys = self.keys[owner]
        self.check_equal(
            "keys", f"the next key_index of {owner}", rotation.key_index, len(keys)
        )
        digest = bytes.fromhex(
            formats.hash_tagged("key-rotation", rotation.encode_request(), version=5)
        )
        try:
            self.chain.verify_signature(
                keys[-1], "v5/approval", digest, rotation.approval.signature
            )
            self.chain.verify_signature(
                rotation.public_key, "v5/approval", digest, rotation.signature
            )
        except VerificationError as error:
            self.violations.append(("keys", str(error)))
        keys.append(rotation.public_key)

    def apply_authority_action(
        self, action: operations.AuthorityAction, signers: list[Hex]
    ) -> None:
        added_keys = set()
        match action:
            case operations.SetAuthority(_, public_keys):
                added_keys = set(public_keys) - set(self.authority.public_keys)
                self.authority = action
            case operations.RotateMarketKey(public_key):
                added_keys, keys = {public_key}, self.keys["market", 0]
                members = [
                    public_key if key == keys[-1] else key
                    for key in self.authority.public_keys
                ]
                self.authority = replace(self.authority, public_keys=members)
                keys.append(public_key)
            case operations.SetWithdrawnTotal(totals):
                for total in totals:
                    account = self.accounts[total.provider]
                    account.requested_total = max(
                        account.requested_total, total.withdrawn_total
                    )
        self.check_equal(
            "keys",
            f"the set of keys that {action} adds unsigned",
            added_keys - set(signers),
            set(),
        )

    def apply_provider_action(self, signed: ProviderSigned, period: int) -> None:
        parameters = self.history.parameters
        notice_periods, unbonding_periods = (
            parameters.exit_notice_periods,
            parameters.unbonding_periods,
        )
        notice_periods = (
            DEFAULT_EXIT_NOTICE_PERIODS if notice_periods is None else notice_periods
        )
        unbonding_periods = (
            DEFAULT_UNBONDING_PERIODS
            if unbonding_periods is None
            else unbonding_periods
        )
        owed_slots = [
            slot
            for slot, state in enumerate(self.states)
            if state.provider == signed.provider
        ]
        match signed.decode_operation():
            case operations.ScheduleRelease(slots):
                for slot in owed_slots if slots is None else slots:
                    self.check_equal(
                        "releases",
                        f"the provider of released slot {slot}",
                        signed.provider,
                        self.states[slot].provider,
                    )
                    self.release_periods.setdefault(slot, period + 1 + notice_periods)
            case operations.CancelRelease(slots):
                for slot in owed_slots if slots is None else slots:
                    self.release_periods.pop(slot, None)
            case operations.RequestWithdrawal(amount):
                request = WithdrawalRequest(amount, period + 1 + unbonding_periods)
                self.accounts[signed.provider].request = request if amount else None

    def check_status(self, status: formats.ProviderStatus) -> None:
        provider, lifecycle = (
            status.provider,
            status.lifecycle or formats.ProviderLifecycle(),
        )
        account, keys = self.accounts[provider], self.keys["provider", provider]
        name = f"of provider {provider}"
        self.check_equal(
            "balances", f"the collateral {name}", status.collateral, account.collateral
        )
        self.check_equal(
            "withdrawals",
            f"the withdrawn_total {name}",
            lifecycle.withdrawn_total,
            account.withdrawn_total,
        )
        self.check_equal(
            "withdrawals", f"the request {name}", lifecycle.withdrawal, account.request
        )
        key = lifecycle.rotated_key
        actual_key = (key.key_index, key.public_key) if key else (0, keys[0])
        self.check_equal(
            "keys", f"the key {name}", actual_key, (len(keys) - 1, keys[-1])
        )
        periods = [
            due
            for slot, due in self.release_periods.items()
            if self.states[slot].provider == provider
        ]
        releases = (
            formats.ReleaseSummary(len(periods), min(periods), max(periods))
            if periods
            else None
        )
        self.check_equal(
            "releases", f"the summary of notices {name}", lifecycle.releases, releases
        )
