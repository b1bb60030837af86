"""Compares the output of `market statement` and `withdrawals` with the audit's own sums."""

from .billing_history import History, compute_statement
from .billing_model import BillingModel
from .billing_record import BillingRecord, Row
from .client.chain import Chain


def parse_rows(rows: list[Row], role: str) -> list[tuple[int | None, dict[str, int]]]:
    """Returns each row's account, and its other cells that are neither empty nor 0."""
    return [
        (
            int(row[role]) if row[role] else None,
            {
                name: int(cell)
                for name, cell in row.items()
                if name != role and cell not in ("", "0")
            },
        )
        for row in rows
    ]


def check_billing(
    record: BillingRecord, history: History, chain: Chain
) -> list[tuple[str, str]]:
    """Returns the name of the check and a description for each violation."""
    model = BillingModel(history, chain)
    model.replay_history()

    def check_rows(
        check: str,
        name: str,
        rows: list[Row],
        role: str,
        expected: dict[int | None, dict[str, int]],
    ) -> None:
        model.check_equal(check, f"the row count of {name}", len(rows), len(expected))
        for account, columns in parse_rows(rows, role):
            model.check_equal(
                check, f"{role} {account} in {name}", columns, expected.get(account)
            )

    for statement in record.statements:
        periods = range(statement.first_period, statement.last_period + 1)
        totals = compute_statement(history, statement.role, periods)
        expected = {account: dict(columns) for account, columns in totals.items()}
        check_rows(
            "statements",
            f"the statement for {periods}",
            statement.rows,
            statement.role,
            expected,
        )
    for listing in record.withdrawal_lists:
        expected = {}
        for provider, account in enumerate(model.accounts):
            paid_total, request = listing.paid_totals.get(provider, 0), account.request
            columns = {
                "withdrawn_total": account.withdrawn_total,
                "paid_total": paid_total,
                "due_amount": max(0, account.withdrawn_total - paid_total),
                "requested_amount": request.amount if request else 0,
                "maturity_period": request.period if request else 0,
            }
            if any(columns.values()):
                expected[provider] = {
                    name: value for name, value in columns.items() if value
                }
        check_rows(
            "payouts", "the list of withdrawals", listing.rows, "provider", expected
        )
    return model.violations
