"""Plays a market's life with the real commands, and records what they have printed."""

import json
import shutil

import pytest

from ..billing_record import Registry, Statement, WithdrawalList
from ..client.formats import SlotContent
from ..client.operations import ProviderRecord, SlotRecord
from ..command_market import CommandError

PARAMETERS = {
    "period_rounds": 60,
    "response_window_rounds": 40,
    "max_pause_rounds": 30,
    "exit_notice_periods": 0,
    "unbonding_periods": 1,
}
# Provider 0 stays, provider 1 loses its datacenter, and provider 2 joins and leaves.
COLLATERALS = 10_000, 5_000, 3_000
# The provider, the customer and the size of each slot. Only the first is in genesis.
SLOTS = [
    (0, None, 700),
    (0, 0, 1_500),
    (1, 0, 40_000),
    (1, 1, 9_000),
    (1, 1, 33),
    (2, 1, 2_100),
]
LOST_SLOTS = [slot for slot, (provider, _, _) in enumerate(SLOTS) if provider == 1]
FORGED_DEPOSIT = 777


def get_owed_counts(statuses):
    return [status.owed_count for status in statuses]


def onboard_participants(market):
    keys = [market.create_key(f"provider-{provider}") for provider in range(3)]
    commitments = [
        market.store_file(provider, f"file-{slot}", size_bytes)
        for slot, (provider, _, size_bytes) in enumerate(SLOTS)
    ]
    market.create_key("provider-0-next")
    first_slot = SlotRecord(0, SlotContent(commitments[0], SLOTS[0][2]))
    market.found_network(
        Registry([ProviderRecord(keys[0], COLLATERALS[0])], [], [first_slot]),
        PARAMETERS,
    )
    market.start_daemon(0, "--next-key=provider-0-next.key")
    market.wait_for_period(0)

    def apply_table(operation, header, rows):
        market.run_command(
            "market",
            operation,
            "--from-csv",
            market.write_table(f"{operation}.csv", header, rows),
        )

    apply_table(
        "register-provider",
        "provider,public_key,collateral",
        [(index, keys[index], COLLATERALS[index]) for index in (1, 2)],
    )
    customers = [
        (index, market.create_key(f"customer-{index}"), 10) for index in (0, 1)
    ]
    apply_table("register-customer", "customer,public_key,challenge_quota", customers)
    market.start_daemon(1)
    market.start_daemon(2)
    slots = [(slot, *SLOTS[slot], commitments[slot]) for slot in range(1, len(SLOTS))]
    apply_table("assign", "slot,provider,slot_customer,size_bytes,commitment", slots)

    holder_keys = [f"--public-key={market.create_key(name)}" for name in "abc"]
    market.run_command(
        "market",
        "set-authority",
        "--threshold=2",
        *holder_keys,
        "--cosign-key=market.key",
        "--unsigned=authority.json",
    )
    for name in "abc":
        market.run_command("operation", "sign", "authority.json", f"--key={name}.key")
    market.run_command("operation", "submit", "authority.json")
    return market.wait_until(
        [0, 1, 2], lambda _, statuses: get_owed_counts(statuses) == [2, 3, 1]
    )


def rotate_provider_key(market):
    market.run_command(
        "key-rotation",
        "--provider=0",
        "--key=provider-0.key",
        "--new-key=provider-0-next.key",
        "--output=rotation.json",
    )
    market.run_command("market", "rotate-key", "rotation.json")


def lose_datacenter(market):
    market.kill_daemon(1)
    market.wait_until([1], lambda _, statuses: statuses[0].collateral < COLLATERALS[1])
    for slot in LOST_SLOTS:
        shutil.copy(
            market.directory / f"provider-1/file-{slot}",
            market.directory / "provider-0",
        )
    moves = market.write_table(
        "moves.csv", "slot,provider", [(slot, 0) for slot in LOST_SLOTS]
    )
    market.run_command("market", "move", "--from-csv", moves)


def refund_appeal(market):
    slash = next(row for row in market.list_rows("slashes") if row["provider"] == "1")
    for provider, amount in (0, 100), (1, 50):
        rows = [(slash["sequence"], provider, amount)]
        mistaken = market.write_table("mistaken.csv", "slash,provider,amount", rows)
        with pytest.raises(CommandError, match="took 100 from provider 1"):
            market.run_command("market", "refund", "--from-csv", mistaken)
    appeal = market.write_table(
        "appeal.csv", "slash,provider,reason", [(slash["sequence"], 1, "appeal 1")]
    )
    results = [
        market.list_rows("market", "refund", "--from-csv", appeal)[0]["result"]
        for _ in range(2)
    ]
    assert results == ["applied", "applied_earlier"]


def replace_stolen_key(market):
    shutil.copy(market.directory / "market.key", market.directory / "stolen.key")
    deposit = (
        "market",
        "add-collateral",
        "--provider=1",
        f"--amount={FORGED_DEPOSIT}",
        "--key=stolen.key",
    )
    market.run_command(*deposit)

    market.create_key("new-market")
    market.run_command(
        "market",
        "rotate-market-key",
        "--new-key=new-market.key",
        "--unsigned=market-rotation.json",
    )
    market.run_command("operation", "sign", "market-rotation.json", "--key=a.key")
    with pytest.raises(CommandError, match="signature|approval"):
        market.run_command("operation", "submit", "market-rotation.json")
    market.run_command("operation", "sign", "market-rotation.json", "--key=c.key")
    market.run_command("operation", "submit", "market-rotation.json")
    with pytest.raises(CommandError, match="key"):
        market.run_command(*deposit)

    [forged] = [
        row
        for row in market.list_rows("market", "log", "--provider=1")
        if row["amount"] == str(FORGED_DEPOSIT)
    ]
    market.run_command(
        "market",
        "set-withdrawn-total",
        "--provider=1",
        f"--withdrawn-total={forged['amount']}",
        "--key=a.key",
        "--cosign-key=b.key",
    )
    market.run_command(
        "market",
        "add-collateral",
        "--provider=0",
        "--amount=250",
        "--reference=PAY-1",
        "--key=new-market.key",
    )


def list_withdrawals(market, payments):
    rows = market.list_rows(
        "withdrawals",
        "--paid",
        market.write_table("payments.csv", "provider,amount", [*payments.items()]),
    )
    return WithdrawalList(payments, rows)


def create_statement(market, role, first_period, last_period):
    rows = market.list_rows(
        "market",
        "statement",
        f"--by={role}",
        f"--first-period={first_period}",
        f"--last-period={last_period}",
    )
    return Statement(role, first_period, last_period, rows)


def play_market_life(market):
    stored_period = onboard_participants(market).period
    rotate_provider_key(market)
    market.run_command(
        "challenge", "--customer=0", "--key=customer-0.key", "--slot=1", "--no-wait"
    )
    market.wait_for_period(stored_period + 1)
    lose_datacenter(market)
    statements = [
        create_statement(market, role, 0, stored_period)
        for role in ("provider", "customer")
    ]
    market.run_command("provider", "exit", "--provider=2", "--key=provider-2.key")
    refund_appeal(market)
    replace_stolen_key(market)

    def is_settled(_, statuses):
        totals = [
            status.lifecycle and status.lifecycle.withdrawn_total for status in statuses
        ]
        return get_owed_counts(statuses) == [5, 0, 0] and all(totals[1:])

    last_period = market.wait_until([0, 1, 2], is_settled).period
    # The forged deposit is recorded as a payment, and is not paid.
    first_list = list_withdrawals(market, {1: FORGED_DEPOSIT})
    due_amount = int(first_list.rows[-1]["due_amount"])
    second_list = list_withdrawals(market, {1: FORGED_DEPOSIT, 2: due_amount})
    market.wait_for_period(last_period + 1)
    for role in "provider", "customer":
        for first_period in 0, stored_period + 1:
            statements.append(create_statement(market, role, first_period, last_period))
    # Validator 0 serves the record, and can be behind those that served the statements.
    newest_index = json.loads(market.run_command("certificate", "--json"))[
        "checkpoint"
    ]["index"]
    market.wait_until([0], lambda checkpoint, _: checkpoint.index >= newest_index)
    record = market.fetch_record()
    record.statements, record.withdrawal_lists = statements, [first_list, second_list]
    return record
