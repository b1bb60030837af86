"""Runs the clients, the changes and the faults of one seed, and then fetches the histories."""

import asyncio
import logging
import time
from itertools import cycle
from pathlib import Path

import aiohttp

from ..billing_record import fetch_billing_record
from ..client.api import ClosedChallenge, Page
from ..driver import HISTORY_TIMEOUT_SECONDS, fetch_history
from .committee import Committee
from .customers import Customers
from .faults import Injector, wait_for_recovery
from .gateway import Gateway
from .market import Market
from .plan import DAEMON_PROVIDERS, GATEWAYS, PROVIDER_COUNT, Plan
from .record import OverlapRecord, write_record
from .restarts import Restarts
from .validators import Validators
from .view import StepError, View

INJECTOR_COUNT = 2
MIN_CHANGE_SECONDS = 30
logger = logging.getLogger(__name__)


async def collect_histories(
    view: View, market: Market, session: aiohttp.ClientSession
) -> None:
    record = view.record
    record.final_index = view.get_checkpoint().index

    async def collect_history(index: int) -> None:
        client = view.create_client(session, index)
        for _ in range(3):
            async with view.guard_request(client, HISTORY_TIMEOUT_SECONDS / 3):
                providers = [list(range(PROVIDER_COUNT))]
                history = await fetch_history(client, providers, record.final_index)
                record.histories.append(history)
                return
            await asyncio.sleep(1)
        record.failures.append(f"validator {index} did not serve its whole history")

    # The histories then reach at least as far as the logs.
    for index in view.list_honest():
        client = view.create_client(session, index)
        async with view.guard_request(client, HISTORY_TIMEOUT_SECONDS):
            record.billing = record.billing or await fetch_billing_record(
                client, market.commands.registry
            )
            record.closed_challenges = await client.list_items(
                "challenges", Page[ClosedChallenge]
            )
            break
    await asyncio.gather(*map(collect_history, view.list_honest()))


async def play_run(
    view: View, plan: Plan, validators: Validators, market: Market, seconds: float
) -> None:
    end_time = time.monotonic() + seconds
    async with (
        aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session,
        asyncio.TaskGroup() as tasks,
    ):
        customers = Customers(
            view, plan, session, market.keys["customer"], market.contents
        )
        committee = Committee(view, plan, validators, market)
        restarts = Restarts(view, plan, validators, market, committee)
        services = [
            tasks.create_task(validators.supervise_processes()),
            tasks.create_task(view.poll_validators()),
        ]
        for providers in GATEWAYS:
            keys = {
                provider: market.keys["provider"][provider] for provider in providers
            }
            services.append(
                tasks.create_task(Gateway(view, plan, keys).run_providers())
            )
        for provider in DAEMON_PROVIDERS:
            market.start_daemon(provider)
        await view.wait_for_rounds(0)

        def create_injector(name: str) -> Injector:
            return Injector(view, plan, validators, market, customers, name)

        load = [tasks.create_task(customers.send_requests())]
        faults = [
            tasks.create_task(create_injector(f"faults/{index}").inject_faults())
            for index in range(INJECTOR_COUNT)
        ]
        if validators.is_old_release():
            with view.record_step("migrate_network", []):
                await restarts.migrate_network()
        await market.open_market()
        load += map(
            tasks.create_task, [market.operate_market(), market.retrieve_files()]
        )
        faults.append(tasks.create_task(create_injector("disks").replace_disks()))
        changes = [
            committee.replace_validator,
            committee.replace_validator,
            restarts.recover_lost_disks,
            restarts.recover_from_backups,
            restarts.import_history,
            market.rotate_market_key,
        ]
        plan.create_random("changes").shuffle(changes)
        for change in cycle(changes):
            if time.monotonic() + MIN_CHANGE_SECONDS > end_time:
                break
            with view.record_step(change.__name__, []):
                await change()
        await asyncio.sleep(end_time - time.monotonic())

        for task in faults:
            task.cancel()
        customers.is_flooding = False
        await wait_for_recovery(view, view.list_honest(), settling_rounds=0)
        async with market.lock:
            for task in load:
                task.cancel()
        await view.wait_for_next_period()
        await collect_histories(view, market, session)
        await market.run_command("history", "export", "--output=archive", is_query=True)
        await market.run_command("history", "verify", "archive")
        for provider in DAEMON_PROVIDERS:
            market.stop_daemon(provider)
        for task in services:
            task.cancel()


def record_run(
    seed: int, seconds: float, directory: Path, binary: Path, old_binary: Path | None
) -> OverlapRecord:
    """Leaves the network's files, the logs and `overlap.record` in `directory`."""
    directory.mkdir(parents=True)
    plan, record = Plan(seed), OverlapRecord(seed)
    market = Market(plan, directory, binary)
    market.write_genesis(old_binary)
    validators = market.commands.network = Validators(
        directory, binary, old_binary, plan, record
    )
    view = market.view = View(validators.chain, record)
    try:
        asyncio.run(play_run(view, plan, validators, market, seconds))
    except* StepError as errors:
        logger.error("%s, with %s", errors.exceptions, view.statuses)
        record.failures += map(repr, errors.exceptions)
    finally:
        with validators.stop(validators.indexes, is_power_loss=False):
            market.commands.close()
        write_record(record, directory / "overlap.record")
    return record
