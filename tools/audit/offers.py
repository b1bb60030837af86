"""A shard's providers accept their certified offers, once in each period."""

import asyncio
import time
from functools import partial

from .client.chain import compute_token
from .client.formats import Checkpoint, Digest, Offer, ProofId, ProviderStatus
from .monitor import QUERY_TIMEOUT_SECONDS, Monitor
from .record import Acceptance
from .signers import Signers

# An `undecided` answer that comes sooner is not that of `submit_timeout_ms`.
MAX_REFUSAL_SECONDS = 2


class Offers:
    def __init__(
        self, monitor: Monitor, signers: Signers, tasks: asyncio.TaskGroup
    ) -> None:
        self._monitor = monitor
        self._signers = signers
        self._tasks = tasks
        self._seen_digests: set[tuple[int, Digest]] = set()

    def apply_status(self, checkpoint: Checkpoint, status: ProviderStatus) -> None:
        if (
            status.offers
            and (key := (checkpoint.period, status.offers.digest))
            not in self._seen_digests
        ):
            self._seen_digests.add(key)
            self._tasks.create_task(
                self._fetch_offers(status.provider, checkpoint.index)
            )

    async def _fetch_offers(self, provider: int, min_index: int) -> None:
        monitor = self._monitor
        while True:
            client = monitor.choose_client()
            async with monitor.guard_request(client, QUERY_TIMEOUT_SECONDS):
                answer = await client.get_certified_offers(provider)
                checkpoint = answer.certified.checkpoint
                monitor.record_checkpoint(checkpoint)
                seen = monitor.record.offers.setdefault(checkpoint.period, {})
                for offer in answer.offers:
                    if offer.sequence not in seen:
                        seen[offer.sequence] = offer
                        self._tasks.create_task(
                            self._accept_offer(offer, checkpoint.period)
                        )
                if checkpoint.index >= min_index:
                    return
            await asyncio.sleep(0.2)

    async def _accept_offer(self, offer: Offer, period: int) -> None:
        monitor, signers, chain = self._monitor, self._signers, self._monitor.chain
        acceptance = Acceptance(
            offer, period, signers.choose_evidence(offer.provider, None)
        )
        monitor.record.acceptances.append(acceptance)
        proof, seed = ProofId(offer.slot, period), chain.compute_offer_seed(offer)
        evidence = signers.build_evidence(
            offer.provider, offer.slot, partial(compute_token, proof, seed)
        )
        submission = chain.sign_acceptance(
            signers.keys[offer.provider], offer, period, evidence
        )
        while acceptance.evidence != "none" and acceptance.result is None:
            # Nobody proves after the load, so the uncovered slots would starve the final queries.
            if 0 < monitor.record.final_index <= monitor.certified_index:
                return
            client = monitor.choose_client()
            async with monitor.guard_request(client, QUERY_TIMEOUT_SECONDS):
                sent_at, version = time.monotonic(), monitor.active_version
                (result,), *_ = await client.submit_batch([submission])
                if client.index in monitor.honest:
                    # Before version 4, this reason was not final either.
                    is_refused = result.reason == "undecided" or (
                        result.reason == "insufficient_collateral" and version < 4
                    )
                    acceptance.refusal_count += (
                        is_refused and time.monotonic() - sent_at < MAX_REFUSAL_SECONDS
                    )
                    if not (is_refused or result.is_retryable()):
                        acceptance.result = result.reason or result.status
            await asyncio.sleep(0.5)
