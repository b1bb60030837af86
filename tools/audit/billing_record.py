"""The proofs from which the audit computes a market's accounts, and the commands' claims."""

from msgspec import Struct

from .client import formats
from .client.api import ValidatorClient
from .client.events import Event
from .client.formats import CHUNK_SIZE, Slash
from .client.operations import CustomerRecord, ProviderRecord, SlotRecord
from .client.records import CHUNKS_PER_GROUP, Entry, LogProof, PeriodGroups

Row = dict[str, str]


class Registry(Struct):
    providers: list[ProviderRecord]
    customers: list[CustomerRecord]
    slots: list[SlotRecord]


class Statement(Struct):
    """The CSV rows of one `market statement`."""

    role: str
    first_period: int
    last_period: int
    rows: list[Row]


class WithdrawalList(Struct):
    """The CSV rows of one `withdrawals --paid`, and the sums of its input by provider."""

    paid_totals: dict[int, int]
    rows: list[Row]


class BillingRecord(Struct):
    """The whole history up to the checkpoint of `statuses`, as one validator has served it."""

    registry: Registry
    statuses: formats.CertifiedStatus
    event_proofs: list[LogProof[Event]]
    slash_proofs: list[LogProof[Slash]]
    period_groups: list[PeriodGroups]
    statements: list[Statement] = []
    withdrawal_lists: list[WithdrawalList] = []


async def list_log_proofs(
    client: ValidatorClient,
    log_name: str,
    proof_type: type[LogProof[Entry]],
    entry_count: int,
) -> list[LogProof[Entry]]:
    proofs: list[LogProof[Entry]] = []
    cursor = 0
    while cursor < entry_count:
        # A small `limit` makes a short history span several proofs.
        proofs.append(
            await client.get_json(
                f"{log_name}/proof?cursor={cursor}&limit=20", proof_type
            )
        )
        cursor = max(cursor, proofs[-1].segments[-1].entries[-1].sequence) + 1
    return proofs


async def list_period_groups(
    client: ValidatorClient, period: int
) -> list[PeriodGroups]:
    answers: list[PeriodGroups] = []
    cursor = 0
    while True:
        path = f"periods/{period}/groups?states=true&cursor={cursor}"
        answers.append(answer := await client.get_json(path, PeriodGroups))
        cursor += len(answer.groups)
        closed = answer.certified.checkpoint.closed_period
        if not (
            answer.groups
            and closed
            and cursor * CHUNKS_PER_GROUP * CHUNK_SIZE < closed.slot_count
        ):
            return answers


async def fetch_billing_record(
    client: ValidatorClient, registry: Registry
) -> BillingRecord:
    """One status request reads all providers, so there can be 1,024 at most."""
    provider_count = (await client.get_latest_checkpoint()).provider_count
    providers = ",".join(map(str, range(provider_count)))
    statuses = await client.get_json(
        f"certified-status?providers={providers}", formats.CertifiedStatus
    )
    checkpoint = statuses.certified.checkpoint
    logs = checkpoint.get_extension().logs
    return BillingRecord(
        registry,
        statuses,
        await list_log_proofs(
            client, "events", LogProof[Event], logs.event_count if logs else 0
        ),
        await list_log_proofs(
            client, "slashes", LogProof[Slash], checkpoint.slash_count
        ),
        [
            answer
            for period in range(checkpoint.period)
            for answer in await list_period_groups(client, period)
        ],
    )
