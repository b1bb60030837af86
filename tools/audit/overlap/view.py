"""What the clients know of the validators, and the record of the validators' claims."""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager
from random import Random
from typing import TypeVar

import aiohttp
import msgspec

from ..client.api import (
    TRANSPORT_ERRORS,
    CheckpointInfo,
    NodeStatus,
    Page,
    PeerStatus,
    ValidatorClient,
)
from ..client.chain import Chain, UnknownCommitteeError, VerificationError
from ..client.formats import Checkpoint
from ..local_network import BASE_PORT, get_loopback_host
from ..monitor import QUERY_TIMEOUT_SECONDS
from .plan import BYZANTINE_VALIDATOR
from .record import OverlapRecord, Step

T = TypeVar("T")
STEP_TIMEOUT_SECONDS = 150
HONEST_QUORUM_COUNT = 4
logger = logging.getLogger(__name__)


class StepError(Exception):
    """The run cannot continue."""


def get_generation(checkpoint: Checkpoint) -> int:
    """A restart manifest is the first checkpoint of the generation that it starts."""
    extension = checkpoint.get_extension()
    source = extension.restart.incarnation if extension.restart else extension.identity
    return source.generation if source else 0


def format_address(validator: int, is_api: bool) -> str:
    return f"{get_loopback_host()}:{BASE_PORT + 2 * validator + is_api}"


async def wait_until(predicate: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + STEP_TIMEOUT_SECONDS
    while not predicate():
        if time.monotonic() > deadline:
            raise StepError(f"timeout of {STEP_TIMEOUT_SECONDS} s for {description}")
        await asyncio.sleep(0.05)


class View:
    def __init__(self, chain: Chain, record: OverlapRecord) -> None:
        self.chain = chain
        self.record = record
        # The validators that are not retired, including candidates.
        self.validators = list(range(len(chain.validators)))
        # The latest answer of each reachable validator.
        self.statuses: dict[int, NodeStatus] = {}
        # These have a lost or restored disk, and have not been ready for long since.
        self.impaired: set[int] = set()
        # The number of restarts. It rises while all validators are stopped.
        self.generation = 0
        # The number of times that all validators have lost their extents.
        self.loss_count = 0
        self.round = 0
        self.latest: Checkpoint | None = None

    def get_checkpoint(self) -> Checkpoint:
        if self.latest is None:
            raise StepError("no checkpoint is certified yet")
        return self.latest

    def list_honest(self) -> list[int]:
        return [index for index in self.validators if index != BYZANTINE_VALIDATOR]

    def get_phase(self, validator: int) -> str:
        status = self.statuses.get(validator)
        return status.consensus.phase if status else "unreachable"

    def create_client(
        self, session: aiohttp.ClientSession, validator: int
    ) -> ValidatorClient:
        url = "http://" + format_address(validator, is_api=True)
        return ValidatorClient(session, self.chain, validator, url)

    def choose_client(
        self, session: aiohttp.ClientSession, random: Random, excluded: int = -1
    ) -> ValidatorClient:
        """Nine choices of ten prefer a ready validator. The others test its refusals."""
        others = [index for index in self.validators if index != excluded]
        ready = [index for index in others if self.get_phase(index) == "ready"]
        choices = ready if ready and random.random() < 0.9 else others
        return self.create_client(session, random.choice(choices))

    @asynccontextmanager
    async def guard_request(
        self, client: ValidatorClient, timeout_seconds: float = QUERY_TIMEOUT_SECONDS
    ) -> AsyncIterator[None]:
        """Suppresses a failed request, and records an honest validator's invalid answer."""
        try:
            async with asyncio.timeout(timeout_seconds):
                try:
                    yield
                except UnknownCommitteeError:
                    await client.follow_handovers()
        except TRANSPORT_ERRORS:
            pass
        except (VerificationError, msgspec.DecodeError) as error:
            if client.index == BYZANTINE_VALIDATOR:
                self.record.forged_answer_count += 1
            else:
                self.record.invalid_answers.append(f"validator {client.index}: {error}")

    @contextmanager
    def record_step(self, name: str, validators: list[int]) -> Iterator[None]:
        step = Step(name, validators, time.time(), float("inf"))
        self.record.steps.append(step)
        logger.info("round %d: %s %s", self.round, name, validators)
        yield
        step.end_unix_time = time.time()
        logger.info("round %d: end of %s %s", self.round, name, validators)

    def record_checkpoint(self, checkpoint: Checkpoint) -> None:
        position = get_generation(checkpoint), checkpoint.index
        self.record.certified_digests.add((*position, checkpoint.compute_digest()))
        if not self.latest or position > (
            get_generation(self.latest),
            self.latest.index,
        ):
            self.latest = checkpoint

    async def wait_for_rounds(self, round_count: int) -> None:
        """Returns when that many further rounds are certified in the current generation."""
        await wait_until(
            lambda: self.latest and get_generation(self.latest) == self.generation,
            f"a certificate of generation {self.generation}",
        )
        end_round = max(self.round, self.get_checkpoint().round) + round_count
        await wait_until(
            lambda: self.get_checkpoint().round >= end_round,
            f"a certificate of round {end_round}",
        )

    async def wait_for_next_period(self) -> None:
        period = self.get_checkpoint().period + 1
        await wait_until(
            lambda: self.get_checkpoint().period >= period, f"period {period}"
        )

    async def query_honest(self, path: str, body_type: type[T]) -> T:
        """Returns the answer of an honest validator that is ready."""
        async with aiohttp.ClientSession() as session:
            while True:
                for index in self.list_honest():
                    client = self.create_client(session, index)
                    async with self.guard_request(client):
                        if self.get_phase(index) == "ready":
                            return await client.get_json(path, body_type)
                await asyncio.sleep(0.2)

    async def _poll_status(self, client: ValidatorClient) -> None:
        index, status, generation = client.index, None, self.generation
        # An equivocator finds own blocks that its disk lacks.
        was_intact = index not in self.impaired and index != BYZANTINE_VALIDATOR
        async with self.guard_request(client, 1):
            status = await client.get_status()
        if status is None or generation != self.generation:
            self.statuses.pop(index, None)
            return
        self.statuses[index], phase = status, status.consensus.phase
        if phase == "ready" and index != BYZANTINE_VALIDATOR:
            self.round = max(self.round, status.consensus.round)
        if phase == "recovering" and was_intact and index not in self.impaired:
            message = f"validator {index} is recovering in round {self.round}"
            self.record.misjudged_disks.append(message)

    async def _sample_certificates(self, client: ValidatorClient) -> None:
        generation = self.generation
        async with self.guard_request(client):
            latest = await client.get_latest_checkpoint()
            self.record_checkpoint(latest)
            if client.index != BYZANTINE_VALIDATOR:
                # After a restart, an honest validator serves no abandoned checkpoint.
                served = max(generation, get_generation(latest)), latest.index
                self.record.certified_digests.add((*served, latest.compute_digest()))
                path = f"checkpoints?cursor={max(0, latest.index - 1)}&limit=2"
                page = await client.get_json(path, Page[CheckpointInfo])
                self.record.sampled_checkpoints += page.items
                peers = await client.get_json("validators", list[PeerStatus])
                self.record.equivocators.update(
                    peer.validator for peer in peers if peer.has_equivocated
                )

    async def poll_validators(self) -> None:
        """Asks each validator in any phase, because none may contradict another."""
        requests: dict[tuple[int, object], asyncio.Task[None]] = {}

        async def repeat_after(poll: asyncio.Task[None], seconds: float) -> None:
            await poll
            await asyncio.sleep(seconds)

        async with aiohttp.ClientSession() as session, asyncio.TaskGroup() as tasks:
            while True:
                for index in self.validators:
                    client = self.create_client(session, index)
                    for poll, seconds in (
                        (self._poll_status, 0.15),
                        (self._sample_certificates, 0.8),
                    ):
                        request = requests.get((index, poll))
                        if request is None or request.done():
                            requests[index, poll] = tasks.create_task(
                                repeat_after(tasks.create_task(poll(client)), seconds)
                            )
                phases = list(map(self.get_phase, self.list_honest()))
                if phases.count("ready") < HONEST_QUORUM_COUNT:
                    self.record.rounds_without_quorum.add(self.round)
                await asyncio.sleep(0.05)
