"""Runs one shard's load, then fetches the histories that its record is checked against."""

import asyncio
import logging
import math
from collections.abc import Callable, Sequence
from typing import TypeVar

import aiohttp

from .client.api import (
    MAX_PROVIDERS_PER_REQUEST,
    TRANSPORT_ERRORS,
    CheckpointInfo,
    Page,
    ProviderInfo,
    SlotHistoryEntry,
    ValidatorClient,
)
from .client.chain import Chain
from .client.formats import (
    CHUNK_SIZE,
    CertifiedCheckpoint,
    Handover,
    MissedChallenge,
    Obligation,
    ProofId,
    ResponseId,
    Slash,
    TaggedObligation,
)
from .customer import file_challenges
from .market_operator import operate_market
from .monitor import QUERY_TIMEOUT_SECONDS, Monitor
from .providers import Providers
from .record import Balance, History, Record, VerdictSample
from .scenario import Market, Scenario

# The last challenges need this long to be committed, seeded and announced.
ANNOUNCEMENT_ROUNDS = 40
HISTORY_TIMEOUT_SECONDS = 90
STALL_TIMEOUT_SECONDS = 300
VERDICT_SAMPLE_COUNT = 10
T = TypeVar("T")
logger = logging.getLogger(__name__)


async def fetch_history(
    client: ValidatorClient, groups: list[list[int]], final_index: int
) -> History:
    """Waits until the slashes for checkpoint `final_index` are certified, and lists all."""
    status = await client.get_status()
    while (
        status.consensus.phase != "ready"
        or status.consensus.backfill_checkpoint_count
        or status.ledger.settled_checkpoint_index < final_index
    ):
        await asyncio.sleep(0.5)
        status = await client.get_status()
    providers = await client.list_items("providers", Page[ProviderInfo])
    status = await client.get_status()
    while (
        await client.get_latest_checkpoint()
    ).index <= status.ledger.checkpoint_index:
        await asyncio.sleep(0.5)
    balances: list[Balance] = []
    last_index = status.ledger.checkpoint_index + 1
    for group in groups:
        checkpoint, statuses = await client.get_certified_statuses(group)
        last_index = max(last_index, checkpoint.index)
        balances += (
            Balance(
                entry.provider,
                entry.collateral,
                checkpoint.slash_count,
                checkpoint.period,
            )
            for entry in statuses
        )
    while (
        len(checkpoints := await client.list_items("checkpoints", Page[CheckpointInfo]))
        < last_index
    ):
        await asyncio.sleep(0.5)
    last = checkpoints[-1].checkpoint
    missing_slots = {
        period: await client.list_items(f"periods/{period}/missing", Page[int])
        for period in range(last.period)
    }
    missed_challenges = await client.list_items(
        "missed-challenges",
        Page[MissedChallenge],
        lambda miss: miss.challenge < last.closed_challenge_end,
    )
    slashes = await client.list_items(
        "slashes", Page[Slash], lambda slash: slash.sequence < last.slash_count
    )
    handovers = await client.list_items("handovers", Page[Handover])
    return History(
        client.index,
        checkpoints,
        missing_slots,
        missed_challenges,
        slashes,
        balances,
        handovers,
        {info.provider: info.debt for info in providers if info.debt},
    )


async def fetch_verdict(
    client: ValidatorClient, obligation: Obligation
) -> VerdictSample:
    info = await client.get_verdict(obligation)
    if isinstance(obligation, ProofId):
        provider, details = None, info.proof.details
        if details and details.chunk.slots:
            providers = details.chunk.slots.missing_providers
            provider = dict(zip(info.proof.chunk.slots or [], providers)).get(
                obligation.slot
            )
        return VerdictSample(
            TaggedObligation(proof=obligation), info.verdict, info.slash, None, provider
        )
    slot = None
    if info.proof.details and (slots := info.proof.details.challenged_slots):
        start = info.proof.certified.checkpoint.closed_challenge_start
        slot = slots[(obligation.challenge - start) % CHUNK_SIZE]
    return VerdictSample(
        TaggedObligation(response=obligation), info.verdict, info.slash, slot
    )


async def sample_verdicts(monitor: Monitor, history: History) -> None:
    """Adds random verdicts of each kind, verified by their Merkle paths, to `history`."""
    record, client = monitor.record, monitor.clients[history.validator]
    last = history.checkpoints[-1].checkpoint

    def draw_samples(items: Sequence[T]) -> list[T]:
        return monitor.random.sample(items, min(len(items), VERDICT_SAMPLE_COUNT))

    existing_slots = set(Market(record.scenario).get_shard_owners(record.shard))
    samples = draw_samples(list(history.get_misses()))
    for period in range(record.scenario.period_count):
        existing_slots.update(record.owners.get(period, {}))
        slots = list(existing_slots)
        unowed = [slot for slot in slots if slot not in record.owners.get(period, {})]
        samples += (
            ProofId(slot, period) for slot in draw_samples(slots) + draw_samples(unowed)
        )
        samples += map(ResponseId, draw_samples(range(last.closed_challenge_end)))
    for obligation in samples:
        history.verdict_samples.append(await fetch_verdict(client, obligation))
    for slot in draw_samples(slots) + draw_samples(unowed):
        page = await client.get_json(f"slots/{slot}/history", Page[SlotHistoryEntry])
        history.slot_histories[slot] = page.items


async def collect_history(
    monitor: Monitor, client: ValidatorClient, groups: list[list[int]]
) -> None:
    async with monitor.guard_request(client, HISTORY_TIMEOUT_SECONDS):
        while True:
            try:
                history = await fetch_history(
                    client, groups, monitor.record.final_index
                )
                await sample_verdicts(monitor, history)
            except TRANSPORT_ERRORS as error:
                logger.warning("no history from validator %d: %s", client.index, error)
                await asyncio.sleep(1)
            else:
                monitor.record.histories.append(history)
                return


async def wait_for_checkpoint(monitor: Monitor, expected_index: int) -> None:
    record = monitor.record
    while (index := monitor.certified_index) < expected_index:
        async with asyncio.timeout(STALL_TIMEOUT_SECONDS):
            while monitor.certified_index == index:
                await asyncio.sleep(0.2)
        if index % 10:
            continue
        logger.info(
            "shard %d: round %d, %d validators ready, %d items accepted",
            record.shard,
            monitor.round,
            monitor.phases.count("ready"),
            sum(record.accepted_counts.values()),
        )


async def wait_for_last_deadline(monitor: Monitor) -> int:
    """Returns the index of the checkpoint that closes the scenario's last period."""
    period = monitor.record.scenario.period_count - 1
    while monitor.certified_period <= period:
        await wait_for_checkpoint(monitor, monitor.certified_index + 1)
    async with asyncio.timeout(STALL_TIMEOUT_SECONDS):
        while True:
            client = monitor.choose_client()
            async with monitor.guard_request(client, QUERY_TIMEOUT_SECONDS):
                path = f"periods/{period}/certificate"
                certified = await client.get_json(path, CertifiedCheckpoint)
                return monitor.chain.verify_checkpoint(certified).index
            await asyncio.sleep(0.2)


async def run_providers(monitor: Monitor, market: Market) -> None:
    """Runs the monitor and the providers until it is cancelled."""
    async with asyncio.TaskGroup() as tasks:
        providers = Providers(monitor, market, tasks)
        groups = list_provider_groups(monitor.record)
        for coroutine in (
            *map(monitor.poll_phase, monitor.clients),
            monitor.poll_certificates(),
            providers.schedule_proofs(),
            providers.send_evidence(),
            *map(providers.heartbeats.send_heartbeats, range(len(monitor.clients))),
            *map(providers.follow_challenges, groups),
            *map(providers.confirm_evidence, groups),
        ):
            tasks.create_task(coroutine)


def list_provider_groups(record: Record) -> list[list[int]]:
    """Splits the shard's providers into groups that fit in one request."""
    providers = record.scenario.list_providers(record.shard)
    group_count = math.ceil(len(providers) / MAX_PROVIDERS_PER_REQUEST)
    return [providers[index::group_count] for index in range(group_count)]


async def record_shard(
    scenario: Scenario,
    chain: Chain,
    shard: int,
    on_certified_receipt: Callable[[int], None] = lambda _: None,
) -> Record:
    """`on_certified_receipt` gets the author of each verified certified receipt."""
    record, market = Record(scenario, shard), Market(scenario)
    genesis_owners = market.get_shard_owners(shard)
    interval = chain.parameters.checkpoint_interval_rounds
    async with (
        aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0),
            timeout=aiohttp.ClientTimeout(total=20),
        ) as session,
        asyncio.TaskGroup() as tasks,
    ):
        monitor = Monitor(session, chain, record, on_certified_receipt)
        providers = tasks.create_task(run_providers(monitor, market))
        load = [tasks.create_task(file_challenges(monitor, list(genesis_owners)))]
        if shard == 0:
            load.append(tasks.create_task(operate_market(monitor, genesis_owners)))
        index = await wait_for_last_deadline(monitor)
        index += math.ceil(chain.parameters.response_window_rounds / interval)
        await wait_for_checkpoint(monitor, index)
        for task in load:
            task.cancel()
        record.final_index = index + math.ceil(ANNOUNCEMENT_ROUNDS / interval)
        await wait_for_checkpoint(monitor, record.final_index)
        groups = list_provider_groups(record)
        balance_count = len(record.balances)
        await asyncio.gather(
            *(
                collect_history(monitor, monitor.clients[index], groups)
                for index in scenario.list_compared_validators(shard)
            )
        )
        providers.cancel()
        # A later balance can depend on slashes that follow the fetched histories.
        del record.balances[balance_count:]
    return record
