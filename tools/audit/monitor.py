"""Tracks the round and each validator's phase, and records what the validators claim."""

import asyncio
import random
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from errno import ECONNREFUSED

import aiohttp
import msgspec

from .client.api import (
    TRANSPORT_ERRORS,
    CheckpointInfo,
    Page,
    PeerStatus,
    ValidatorClient,
)
from .client.chain import Chain, VerificationError
from .client.formats import Checkpoint
from .client.receipts import CoverageTerms, compute_proof_terms
from .record import Deadline, Record, Restart

QUERY_TIMEOUT_SECONDS = 2
SUBMIT_TIMEOUT_SECONDS = 10


class Monitor:
    def __init__(
        self,
        session: aiohttp.ClientSession,
        chain: Chain,
        record: Record,
        on_certified_receipt: Callable[[int], None],
    ) -> None:
        self.chain = chain
        self.record = record
        self.on_certified_receipt = on_certified_receipt
        self.clients = [
            ValidatorClient(session, chain, index)
            for index in range(len(chain.validators))
        ]
        self.honest = set(record.scenario.list_honest_validators())
        self.phases = ["unknown"] * len(self.clients)
        self.round = 0
        self.certified_index = 0
        self.certified_period = 0
        self.postponed_rounds = {0: 0}
        self.active_version = chain.genesis_version
        self.proof_terms: dict[int, set[CoverageTerms]] = defaultdict(set)
        self.period_seeds = {0: chain.chain_id}
        self.random = random.Random(record.scenario.derive_bytes("shard", record.shard))

    def choose_client(self, excluded: tuple[int, ...] = ()) -> ValidatorClient:
        """Returns a random validator, if possible a ready one outside `excluded`."""
        ready = [
            client for client in self.clients if self.phases[client.index] == "ready"
        ]
        preferred = [client for client in ready if client.index not in excluded]
        return self.random.choice(preferred or ready or self.clients)

    @asynccontextmanager
    async def guard_request(
        self, client: ValidatorClient, timeout_seconds: float
    ) -> AsyncIterator[None]:
        """Suppresses a failed request, and records an honest validator's invalid answer."""
        try:
            async with asyncio.timeout(timeout_seconds):
                yield
        except aiohttp.ClientConnectorError:
            self.phases[client.index] = "unreachable"
        except TRANSPORT_ERRORS:
            pass
        except (VerificationError, msgspec.DecodeError) as error:
            if client.index in self.honest:
                self.record.invalid_answers.append(f"validator {client.index}: {error}")
            else:
                self.record.forged_answer_count += 1

    def count_acceptance(self) -> None:
        counts, second = self.record.accepted_counts, int(time.time())
        counts[second] = counts.get(second, 0) + 1

    def record_checkpoint(self, checkpoint: Checkpoint) -> None:
        self.record.certified_digests.add(
            (checkpoint.index, checkpoint.compute_digest())
        )
        self.certified_index = max(self.certified_index, checkpoint.index)
        self.period_seeds[checkpoint.period] = checkpoint.period_seed
        self.proof_terms[checkpoint.period].add(
            compute_proof_terms(checkpoint, self.chain.parameters)
        )
        self.active_version = max(
            self.active_version, checkpoint.get_extension().protocol_version
        )
        self.certified_period = max(self.certified_period, checkpoint.period)
        self.postponed_rounds[checkpoint.period] = max(
            self.postponed_rounds.get(checkpoint.period, 0),
            checkpoint.get_extension().postponed_rounds,
        )

    def get_deadline(self, period: int) -> int:
        """Returns the highest lower bound that a certified checkpoint has given."""
        return (period + 1) * self.chain.parameters.period_rounds + max(
            rounds for index, rounds in self.postponed_rounds.items() if index <= period
        )

    def _advance_round(self, reported_round: int) -> None:
        self.round = max(self.round, reported_round)
        while self.get_deadline(len(self.record.deadlines)) <= self.round:
            phases = {
                index: phase
                for index, phase in enumerate(self.phases)
                if phase != "ready"
            }
            self.record.deadlines.append(Deadline(time.time(), phases))

    async def poll_phase(self, client: ValidatorClient) -> None:
        last_refusal: tuple[int, float] | None = None
        while True:
            phase, certified_index = "unreachable", self.certified_index
            async with self.guard_request(client, QUERY_TIMEOUT_SECONDS):
                try:
                    status = await client.get_status()
                except aiohttp.ClientConnectorError as error:
                    if error.errno == ECONNREFUSED and certified_index:
                        phase, last_refusal = (
                            "down",
                            (certified_index, time.monotonic()),
                        )
                    raise
                phase = status.consensus.phase
                if client.index in self.honest:
                    self._advance_round(status.consensus.round)
                    self.record.max_heartbeat_weight = max(
                        self.record.max_heartbeat_weight,
                        status.consensus.heartbeats.weight,
                    )
                if phase == "ready" and last_refusal:
                    seconds = round(time.monotonic() - last_refusal[1], 1)
                    self.record.restarts.append(
                        Restart(
                            client.index,
                            last_refusal[0],
                            status.ledger.checkpoint_index,
                            seconds,
                        )
                    )
                    last_refusal = None
            self.phases[client.index] = phase
            if set(self.phases) != {"ready"}:
                self.record.rounds_with_fault.add(self.round)
            if not self.chain.is_quorum(
                index for index in self.honest if self.phases[index] == "ready"
            ):
                self.record.rounds_without_quorum.add(self.round)
            await asyncio.sleep(len(self.clients) / 40 * self.random.uniform(0.5, 1.5))

    async def poll_certificates(self) -> None:
        """Includes isolated validators, which must not contradict the others."""
        while True:
            reachable = [
                client
                for client in self.clients
                if self.phases[client.index] in ("ready", "isolated")
            ]
            client = self.random.choice(reachable or self.clients)
            async with self.guard_request(client, QUERY_TIMEOUT_SECONDS):
                latest = await client.get_latest_checkpoint()
                self.record_checkpoint(latest)
                if client.index in self.honest:
                    path = f"checkpoints?cursor={latest.index - 1}&limit=2"
                    page = await client.get_json(path, Page[CheckpointInfo])
                    self.record.sampled_checkpoints += page.items
                    peers = await client.get_json("validators", list[PeerStatus])
                    self.record.equivocators.update(
                        peer.validator for peer in peers if peer.has_equivocated
                    )
            await asyncio.sleep(0.3)
