"""Runs one shard's load, then fetches the histories that its record is checked against."""

import asyncio
import logging
import math

import aiohttp

from .client.api import TRANSPORT_ERRORS, CheckpointInfo, Page, ValidatorClient
from .client.chain import Chain, verify_condition
from .client.formats import MissedChallenge, Obligation, ProofId, ResponseId, Slash
from .customer import file_challenges
from .monitor import Monitor
from .providers import Providers
from .record import Balance, History, Record
from .scenario import Market, Scenario

HISTORY_TIMEOUT_SECONDS = 90
STALL_TIMEOUT_SECONDS = 300
VERDICT_SAMPLE_COUNT = 10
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
            Balance(entry.provider, entry.collateral, checkpoint.slash_count)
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
    return History(
        client.index, checkpoints, missing_slots, missed_challenges, slashes, balances
    )


async def sample_verdicts(monitor: Monitor, history: History) -> None:
    """Compares random verdicts, verified by their Merkle paths, with the lists."""
    random, last = monitor.random, history.checkpoints[-1].checkpoint
    misses = history.get_misses()
    samples: list[Obligation] = random.sample(
        list(misses), min(len(misses), VERDICT_SAMPLE_COUNT)
    )
    for _ in range(VERDICT_SAMPLE_COUNT):
        slot = random.randrange(monitor.record.scenario.slot_count)
        samples.append(ProofId(slot, random.randrange(last.period)))
        samples.append(ResponseId(random.randrange(last.closed_challenge_end)))
    for obligation in samples:
        is_missing = await monitor.clients[history.validator].is_missing(obligation)
        verify_condition(
            is_missing == (obligation in misses),
            f"the verdict for {obligation} contradicts the list of misses",
        )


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


async def wait_for_final_checkpoint(monitor: Monitor) -> None:
    record = monitor.record
    while (index := monitor.certified_index) < record.final_index:
        async with asyncio.timeout(STALL_TIMEOUT_SECONDS):
            while monitor.certified_index < min(index + 10, record.final_index):
                await asyncio.sleep(0.2)
        logger.info(
            "shard %d: round %d, %d validators ready, %d items accepted",
            record.shard,
            monitor.round,
            monitor.phases.count("ready"),
            sum(record.accepted_counts.values()),
        )


async def record_shard(scenario: Scenario, chain: Chain, shard: int) -> Record:
    parameters = chain.parameters
    # The last challenges need up to 40 rounds to be committed and announced.
    final_round = (
        scenario.period_count * parameters.period_rounds
        + parameters.response_window_rounds
        + 40
    )
    record = Record(
        scenario, shard, math.ceil(final_round / parameters.checkpoint_interval_rounds)
    )
    async with (
        aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0),
            timeout=aiohttp.ClientTimeout(total=20),
        ) as session,
        asyncio.TaskGroup() as task_group,
    ):
        monitor = Monitor(session, chain, record)
        providers = Providers(monitor, Market(scenario))
        coroutines = [
            *map(monitor.poll_phase, monitor.clients),
            monitor.poll_certificates(),
            file_challenges(monitor, list(providers.owners)),
            providers.schedule_proofs(),
            providers.send_evidence(),
            *map(providers.follow_challenges, providers.groups),
            *map(providers.confirm_evidence, providers.groups),
        ]
        tasks = [task_group.create_task(coroutine) for coroutine in coroutines]
        await wait_for_final_checkpoint(monitor)
        await asyncio.gather(
            *(
                collect_history(monitor, monitor.clients[index], providers.groups)
                for index in scenario.list_compared_validators(shard)
            )
        )
        for task in tasks:
            task.cancel()
    return record
