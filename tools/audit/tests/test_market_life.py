"""A market's life with real processes: each total of the commands must be the audit's."""

from contextlib import closing
from copy import deepcopy
from functools import cache

import pytest
from msgspec.structs import replace

from ..billing_checks import check_billing
from ..billing_history import compute_statement, verify_history
from ..client.chain import VerificationError
from ..command_market import CommandMarket
from .conftest import BINARY
from .market_life import COLLATERALS, FORGED_DEPOSIT, LOST_SLOTS, play_market_life


@pytest.fixture(scope="module")
def life(tmp_path_factory):
    with closing(CommandMarket(BINARY, tmp_path_factory.mktemp("life"))) as market:
        record = play_market_life(market)
    chain = market.network.chain
    chain.verify_certificate = cache(chain.verify_certificate)
    return record, verify_history(record, chain), chain


def test_commands_and_ledger_match_the_audit(life):
    assert check_billing(*life) == []


def test_each_stage_has_its_effect(life):
    record, history, _ = life
    totals = compute_statement(history, "provider", range(history.checkpoint.period))
    assert totals[1]["proved_slot_periods"] >= len(LOST_SLOTS)
    assert (
        totals[1]["slash_count"] == totals[1]["missing_slot_periods"] >= len(LOST_SLOTS)
    )
    assert (totals[1]["refund_count"], totals[1]["refunded_amount"]) == (1, 100)
    assert totals[1]["withdrawn_amount"] == FORGED_DEPOSIT
    assert totals[2]["withdrawn_amount"] == COLLATERALS[2]
    # Provider 0 has changed its key, and provider 2 has left, without a slash.
    assert {slash.provider for slash in history.slashes} == {1}
    assert history.statuses[0].lifecycle.rotated_key.key_index == 1
    owners = [result.state.provider for result in history.slot_results[-1]]
    assert owners == [0, 0, 0, 0, 0, None]
    due_amounts = [
        [int(row["due_amount"]) for row in listing.rows]
        for listing in record.withdrawal_lists
    ]
    assert due_amounts == [[0, COLLATERALS[2]], [0, 0]]


def list_operations(events, signer, name):
    signed = [
        getattr(event.body.operation.signed, signer)
        for event in events
        if event.body.operation
    ]
    return [entry for entry in signed if entry and name in entry.operation]


def find_event(events, predicate):
    return next(event for event in events if predicate(event.body))


def list_served_events(record):
    return [
        event
        for proof in record.event_proofs
        for segment in proof.segments
        for event in segment.entries
    ]


def raise_served_refund(record):
    list_operations(list_served_events(record), "market", "refund_slash")[0].operation[
        "refund_slash"
    ]["amount"] += 1


def omit_event(record):
    record.event_proofs[0].segments[0].entries.pop()


def omit_event_segment(record):
    record.event_proofs[0].segments.pop(1)


def omit_slash_proof(record):
    record.slash_proofs.pop(0)


def change_served_customer(record):
    states = record.period_groups[-1].groups[0].states
    states[1] = replace(states[1], customer=1)


def hide_served_miss(record):
    chunks = (answer.groups[0].chunks[0] for answer in record.period_groups)
    next(chunk for chunk in chunks if chunk.slots).slots.pop()


def omit_period(record):
    record.period_groups.pop(1)


def raise_served_total(record):
    record.statuses.statuses[2].status.lifecycle.withdrawn_total += 1


def raise_registered_collateral(record):
    record.registry.providers[0].collateral += 1


@pytest.mark.parametrize(
    "mutate",
    [
        raise_served_refund,
        omit_event,
        omit_event_segment,
        omit_slash_proof,
        change_served_customer,
        hide_served_miss,
        omit_period,
        raise_served_total,
        raise_registered_collateral,
    ],
)
def test_doctored_proof_does_not_verify(life, mutate):
    record, _, chain = life
    mutate(record := deepcopy(record))
    with pytest.raises(VerificationError):
        verify_history(record, chain)


def test_each_doctored_cell_is_a_violation(life):
    record, history, chain = life
    tables = [("statements", table) for table in record.statements]
    tables += [("payouts", table) for table in record.withdrawal_lists]
    for check, table in tables:
        original_rows = table.rows
        variants = [original_rows[1:], original_rows + original_rows[:1]]
        variants += [
            [
                *original_rows[:index],
                row | {name: str(int(cell or 0) + 1)},
                *original_rows[index + 1 :],
            ]
            for index, row in enumerate(original_rows)
            for name, cell in row.items()
        ]
        try:
            for table.rows in variants:
                assert {name for name, _ in check_billing(record, history, chain)} == {
                    check
                }
        finally:
            table.rows = original_rows


def repeat_refund(history):
    refund = list_operations(history.events, "market", "refund_slash")[0]
    history.events.append(
        find_event(
            history.events,
            lambda body: body.operation and body.operation.signed.market is refund,
        )
    )


def create_collateral(history):
    history.statuses[1].collateral += 1


def keep_stolen_key(history):
    list_operations(history.events, "market", "deposit")[-1].key_index = 0


def rotate_below_threshold(history):
    signed = list_operations(history.events, "authority", "rotate_market_key")[0]
    new_key = signed.operation["rotate_market_key"]["public_key"]
    signed.signers = [new_key, next(key for key in signed.signers if key != new_key)]


def rotate_without_owner(history):
    rotation = list_operations(history.events, "market", "rotate_key")[0].operation[
        "rotate_key"
    ]
    rotation["approval"]["signature"] = rotation["signature"]


def release_early(history):
    find_event(
        history.events,
        lambda body: body.slot_changed and body.slot_changed.reason == "notice_ended",
    ).period -= 1


def withdraw_early(history):
    find_event(
        history.events, lambda body: body.withdrawal and body.withdrawal.provider == 2
    ).period -= 1


def escape_slash(history):
    slash = replace(history.slashes[0], provider=2, slot=0, period=0, amount=0)
    history.slashes.append(slash)


def change_customer_without_event(history):
    result = history.slot_results[-1][1]
    history.slot_results[-1][1] = result._replace(
        state=replace(result.state, customer=1)
    )


@pytest.mark.parametrize(
    ("check", "mutate"),
    [
        ("refunds", repeat_refund),
        ("balances", create_collateral),
        ("keys", keep_stolen_key),
        ("keys", rotate_below_threshold),
        ("keys", rotate_without_owner),
        ("releases", release_early),
        ("withdrawals", withdraw_early),
        ("withdrawals", escape_slash),
        ("slot_states", change_customer_without_event),
    ],
)
def test_faulty_ledger_is_a_violation(life, check, mutate):
    record, history, chain = life
    mutate(history := deepcopy(history))
    assert check in {name for name, _ in check_billing(record, history, chain)}
