"""A shard's customer, who challenges the shard's slots at a fixed rate."""

import asyncio
import time

from .client.chain import Submission, verify_condition
from .monitor import SUBMIT_TIMEOUT_SECONDS, Monitor
from .record import Filing

DUPLICATE_PROBABILITY = 0.02
# A repeated slot shares an opening, however rarely that slot is drawn.
REPEAT_PROBABILITY = 0.1


async def file_batch(
    monitor: Monitor,
    batch: list[tuple[Filing, Submission]],
    expiry_round: int,
    combined: Submission | None,
) -> None:
    """Sends `batch` until an honest validator has acknowledged each item, or it expires.

    `combined` has the same challenges in one body, and replaces them in the first request.
    """
    while batch and monitor.round <= expiry_round:
        client = monitor.choose_client()
        request = [combined] if combined else [signed for _, signed in batch]
        combined = None
        async with monitor.guard_request(client, SUBMIT_TIMEOUT_SECONDS):
            results, *_ = await client.submit_batch(request)
            for (filing, _), result in zip(batch, results, strict=True):
                if result.reason == "unknown_slot":
                    if client.index in monitor.honest:
                        filing.unowned_period = monitor.certified_period
                elif result.reason == "limit_exceeded":
                    filing.is_limited |= client.index in monitor.honest
                elif result.challenge is None:
                    verify_condition(
                        result.is_retryable() or result.reason == "too_late",
                        f"{result} for a valid challenge",
                    )
                elif client.index in monitor.honest:
                    if not filing.identifiers:
                        monitor.count_acceptance()
                    filing.identifiers += (result.challenge,)
        batch = [
            (filing, signed)
            for filing, signed in batch
            if not filing.identifiers and filing.unowned_period is None
        ]
        await asyncio.sleep(1)


async def file_challenges(monitor: Monitor, slots: list[int]) -> None:
    """Runs until the last deadline. A stall of the rounds suspends the load after 2 s."""
    record, parameters = monitor.record, monitor.chain.parameters
    scenario = record.scenario
    key = scenario.derive_key("customer", record.shard)
    rate = scenario.challenges_per_second / scenario.shard_count
    due_count, last_round = 0.0, 0
    last_time = stall_time = time.monotonic()
    async with asyncio.TaskGroup() as requests:
        while monitor.round < monitor.get_deadline(scenario.period_count - 1):
            await asyncio.sleep(0.1)
            now = time.monotonic()
            if monitor.round > last_round:
                last_round, stall_time = monitor.round, now + 2
            if now < stall_time:
                due_count += (now - last_time) * rate
            last_time = now
            expiry_round = monitor.round + parameters.challenge_lifetime_rounds // 2
            batch = []
            for _ in range(min(int(due_count), 1024)):
                # The first 1% of the slots get 32% of the challenges.
                filing = Filing(slots[int(monitor.random.random() ** 4 * len(slots))])
                if record.filings and monitor.random.random() < REPEAT_PROBABILITY:
                    filing.slot = record.filings[-1].slot
                signed = monitor.chain.sign_challenge(
                    key, record.shard, filing.slot, len(record.filings), expiry_round
                )
                record.filings.append(filing)
                batch.append((filing, signed))
            due_count -= len(batch)
            combined = None
            if batch and monitor.active_version >= 3 and monitor.random.random() < 0.5:
                combined = monitor.chain.sign_challenges(
                    key,
                    record.shard,
                    [filing.slot for filing, _ in batch],
                    len(record.filings) - len(batch),
                    expiry_round,
                )
            requests.create_task(file_batch(monitor, batch, expiry_round, combined))
            if monitor.random.random() < DUPLICATE_PROBABILITY:
                requests.create_task(file_batch(monitor, batch, expiry_round, None))
