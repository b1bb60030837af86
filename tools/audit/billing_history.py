"""Verifies a billing record against genesis, and sums its statements."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from struct import pack

from .billing_record import BillingRecord, Registry
from .client import formats
from .client.chain import Chain, verify_condition
from .client.events import Event
from .client.formats import Checkpoint, Slash, encode_list
from .client.operations import RefundSlash
from .client.records import Entry, LogProof, SlotResult, verify_groups, verify_log


@dataclass
class History:
    """Everything that is certified up to `checkpoint`, without a gap."""

    parameters: formats.Parameters
    market_public_key: formats.Hex
    registry: Registry
    checkpoint: Checkpoint
    statuses: list[formats.ProviderStatus]
    events: list[Event]
    slashes: list[Slash]
    # Both by period. One that closed before version 5 has no results.
    closing_checkpoints: list[Checkpoint]
    slot_results: list[list[SlotResult]]


def compute_registry_digest(registry: Registry) -> formats.Digest:
    providers = (
        bytes.fromhex(entry.public_key) + pack("<Q", entry.collateral)
        for entry in registry.providers
    )
    customers = (
        bytes.fromhex(entry.public_key) + pack("<I", entry.challenge_quota)
        for entry in registry.customers
    )
    slots = (
        pack("<I", entry.provider) + entry.content.encode() for entry in registry.slots
    )
    return formats.hash_tagged(
        "registry", b"".join(map(encode_list, [providers, customers, slots]))
    )


def verify_whole_log(
    chain: Chain, proofs: Iterable[LogProof[Entry]], entry_count: int
) -> list[Entry]:
    entries = {
        entry.sequence: entry for proof in proofs for entry in verify_log(chain, proof)
    }
    absent = set(range(entry_count)) - entries.keys()
    verify_condition(not absent, f"a log lacks the sequence numbers {sorted(absent)}")
    return [entries[sequence] for sequence in range(entry_count)]


def has_slot_states(closing: Checkpoint) -> bool:
    return closing.get_extension().protocol_version >= 5


def verify_history(record: BillingRecord, chain: Chain) -> History:
    """Raises `VerificationError` unless `record` is authentic and complete."""
    verify_condition(
        compute_registry_digest(record.registry) == chain.registry_digest,
        f"the registry does not have the digest {chain.registry_digest}",
    )
    chain.verify_statuses(record.statuses)
    checkpoint = record.statuses.certified.checkpoint
    statuses = [proof.status for proof in record.statuses.statuses]
    verify_condition(
        [status.provider for status in statuses]
        == list(range(checkpoint.provider_count)),
        f"the statuses are not those of all {checkpoint.provider_count} providers",
    )
    closing_checkpoints = {}
    slot_results: dict[int, list[SlotResult]] = defaultdict(list)
    for answer in record.period_groups:
        closing = answer.certified.checkpoint
        closing_checkpoints[closing.period - 1] = closing
        if has_slot_states(chain.verify_checkpoint(answer.certified)):
            slot_results[closing.period - 1] += verify_groups(chain, answer)
    periods = range(checkpoint.period)
    for period in periods:
        closed = (
            closing_checkpoints[period].closed_period
            if period in closing_checkpoints
            else None
        )
        slots = [result.slot for result in slot_results[period]]
        verify_condition(
            closed is not None
            and slots
            == list(
                range(closed.slot_count * has_slot_states(closing_checkpoints[period]))
            ),
            f"the groups of period {period} do not list each slot once",
        )
    logs = checkpoint.get_extension().logs
    return History(
        chain.parameters,
        chain.market_public_key,
        record.registry,
        checkpoint,
        statuses,
        verify_whole_log(chain, record.event_proofs, logs.event_count if logs else 0),
        verify_whole_log(chain, record.slash_proofs, checkpoint.slash_count),
        [closing_checkpoints[period] for period in periods],
        [slot_results[period] for period in periods],
    )


def compute_statement(
    history: History, role: str, periods: range
) -> dict[int | None, Counter[str]]:
    """Returns the columns of docs/reference/market.md that are not 0, by provider or by customer."""
    totals: dict[int | None, Counter[str]] = defaultdict(Counter)
    for period in periods:
        for _, verdict, state in history.slot_results[period]:
            if verdict != "not_owed":
                totals[getattr(state, role)].update(
                    {
                        "owed_slot_periods": 1,
                        f"{verdict}_slot_periods": 1,
                        "proved_byte_periods": state.size_bytes * (verdict == "proved"),
                    }
                )
    for slash in history.slashes:
        if slash.period in periods:
            customer = history.slot_results[slash.period][slash.slot].state.customer
            account = slash.provider if role == "provider" else customer
            totals[account].update(slash_count=1, slashed_amount=slash.amount)
    for event in history.events:
        if event.period not in periods or role != "provider":
            continue
        if withdrawal := event.body.withdrawal:
            totals[withdrawal.provider].update(withdrawn_amount=withdrawal.amount)
        elif (applied := event.body.operation) and applied.rejection is None:
            operation = applied.signed.get_variant().decode_operation()
            if isinstance(operation, RefundSlash):
                totals[operation.provider].update(
                    refund_count=1, refunded_amount=operation.amount
                )
    return {account: +columns for account, columns in totals.items()}
