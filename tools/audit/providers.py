"""A shard's providers: they send evidence until a certified status confirms it."""

import asyncio
from collections import defaultdict
from dataclasses import dataclass

from .client.api import MAX_PROVIDERS_PER_REQUEST, ValidatorClient
from .client.chain import Submission, compute_token, verify_condition
from .client.formats import (
    Checkpoint,
    Digest,
    Obligation,
    OpenChallenge,
    ProofId,
    ProviderStatus,
    ResponseId,
    decode_bitmap,
)
from .customer import DUPLICATE_PROBABILITY
from .monitor import QUERY_TIMEOUT_SECONDS, SUBMIT_TIMEOUT_SECONDS, Monitor
from .record import Attempt, EvidenceKind
from .scenario import Behavior, Market

MAX_BATCH_SIZE = 1024
# Evidence that is uncounted this many rounds after its receipt is sent again.
CENSORSHIP_ROUNDS = 7


@dataclass(slots=True)
class Pending:
    obligation: Obligation
    attempt: Attempt
    submission: Submission
    # The round of the latest final answer; None while one is awaited.
    answer_round: int | None = None
    last_validator: int = -1
    is_closed: bool = False


class Providers:
    def __init__(self, monitor: Monitor, market: Market) -> None:
        self._monitor = monitor
        self._record = monitor.record
        self._scenario = monitor.record.scenario
        self._behaviors = market.behaviors
        self.owners = market.get_shard_owners(self._record.shard)
        self._slots: dict[int, list[int]] = defaultdict(list)
        for slot, provider in self.owners.items():
            self._slots[provider].append(slot)
        providers = sorted(self._slots)
        group_count = len(range(0, len(providers), MAX_PROVIDERS_PER_REQUEST))
        self.groups = [providers[index::group_count] for index in range(group_count)]
        self._keys = {
            provider: self._scenario.derive_key("provider", provider)
            for provider in providers
        }
        self._unregistered_key = self._scenario.derive_key("unregistered", 0)
        self._unconfirmed: dict[int, list[Pending]] = defaultdict(list)
        self._send_queue: list[Pending] = []

    def _choose_evidence(
        self, behavior: Behavior, obligation: Obligation
    ) -> EvidenceKind:
        match behavior, obligation:
            case (Behavior.SILENT, _) | (Behavior.NO_RESPONSES, ResponseId()):
                return "none"
            case Behavior.OUTAGE, ProofId(period=period) if (
                period == self._scenario.period_count - 1
            ):
                return "none"
            case Behavior.INVALID_EVIDENCE | Behavior.INVALID_SIGNATURE, _:
                return "invalid"
        return "valid"

    def _start_attempt(
        self, obligation: Obligation, slot: int, seed: Digest, due_round: int
    ) -> Attempt:
        provider = self.owners[slot]
        behavior = self._behaviors[provider]
        attempt = Attempt(slot, self._choose_evidence(behavior, obligation), due_round)
        if attempt.evidence == "none":
            return attempt
        content_slot = slot + 1 if behavior == Behavior.INVALID_EVIDENCE else slot
        token = compute_token(
            obligation, seed, self._scenario.derive_bytes("commitment", content_slot)
        )
        key = (
            self._unregistered_key
            if behavior == Behavior.INVALID_SIGNATURE
            else self._keys[provider]
        )
        chain = self._monitor.chain
        if isinstance(obligation, ProofId):
            submission = chain.sign_proof(key, provider, obligation, token)
        else:
            submission = chain.sign_response(key, provider, obligation.challenge, token)
        pending = Pending(obligation, attempt, submission)
        self._unconfirmed[provider].append(pending)
        self._send_queue.append(pending)
        return attempt

    def _draw_due_round(self, period: int) -> int:
        """95% of proofs form the stampede, and the others are uniform over the period."""
        random, length = (
            self._monitor.random,
            self._monitor.chain.parameters.period_rounds,
        )
        deadline, draw = (period + 1) * length, random.random()
        if draw < 0.05:
            return deadline - random.randint(1, length)
        # The stampede overruns the deadline, so receipts are requested in every round near it.
        return deadline - random.randint(-5, self._scenario.stampede_rounds)

    async def schedule_proofs(self) -> None:
        monitor = self._monitor
        for period in range(self._scenario.period_count):
            attempts = self._record.proofs[period] = {}
            for due_round, slot in sorted(
                (self._draw_due_round(period), slot) for slot in self.owners
            ):
                while monitor.round < due_round or period not in monitor.period_seeds:
                    await asyncio.sleep(0.02)
                attempts[slot] = self._start_attempt(
                    ProofId(slot, period), slot, monitor.period_seeds[period], due_round
                )

    def _answer_challenge(self, terms: OpenChallenge) -> None:
        if terms.challenge not in self._record.responses:
            self._record.responses[terms.challenge] = self._start_attempt(
                ResponseId(terms.challenge), terms.slot, terms.seed, self._monitor.round
            )

    async def follow_challenges(self, group: list[int]) -> None:
        """Resumes the stream at another validator every 5 s."""
        cursor = 0
        while True:
            client = self._monitor.choose_client()
            async with self._monitor.guard_request(client, 5):
                async for terms in client.stream_challenges(group, cursor):
                    verify_condition(
                        terms.challenge >= cursor and terms.slot in self.owners,
                        f"unexpected challenge {terms.challenge} at cursor {cursor}",
                    )
                    cursor = terms.challenge + 1
                    self._answer_challenge(terms)
            await asyncio.sleep(0.1)

    async def _send_batch(self, client: ValidatorClient, batch: list[Pending]) -> None:
        monitor = self._monitor
        for pending in batch:
            pending.attempt.send_count += 1
            pending.last_validator = client.index
        async with monitor.guard_request(client, SUBMIT_TIMEOUT_SECONDS):
            results, receipted = await client.submit_batch(
                [pending.submission for pending in batch]
            )
            claimed = set()
            for pending, result in zip(batch, results, strict=True):
                attempt = pending.attempt
                if result.is_retryable():
                    continue
                pending.answer_round = monitor.round
                if result.reason is None:
                    claimed.add(pending.obligation)
                    if not attempt.receipt_signers:
                        monitor.count_acceptance()
                    attempt.receipt_signers += (client.index,)
                elif client.index in monitor.honest:
                    attempt.rejections += (result.reason,)
            verify_condition(
                claimed == receipted,
                f"results and receipt differ in {claimed ^ receipted}",
            )

    async def send_evidence(self) -> None:
        """Sends the queue in batches. An unanswered item is resent every 1 to 2 s."""
        monitor, loop = self._monitor, asyncio.get_running_loop()
        async with asyncio.TaskGroup() as requests:
            while True:
                await asyncio.sleep(0.05)
                # A retry avoids the previous validator, and all that gave a receipt.
                batches: dict[tuple[int, ...], list[Pending]] = defaultdict(list)
                for pending in self._send_queue[:MAX_BATCH_SIZE]:
                    if pending.answer_round is None and not pending.is_closed:
                        batches[
                            pending.last_validator, *pending.attempt.receipt_signers
                        ].append(pending)
                del self._send_queue[:MAX_BATCH_SIZE]
                for excluded, batch in batches.items():
                    loop.call_later(
                        1 if batch[0].attempt.send_count < 3 else 2,
                        self._send_queue.extend,
                        batch,
                    )
                    for _ in range(
                        1 + (monitor.random.random() < DUPLICATE_PROBABILITY)
                    ):
                        requests.create_task(
                            self._send_batch(monitor.choose_client(excluded), batch)
                        )

    def _apply_status(self, checkpoint: Checkpoint, status: ProviderStatus) -> None:
        for terms in status.open_challenges:
            self._answer_challenge(terms)
        unanswered = {terms.challenge for terms in status.open_challenges}
        slots = self._slots[status.provider]
        proved = {slots[index] for index in decode_bitmap(status.proved)}
        for pending in self._unconfirmed.pop(status.provider, []):
            obligation, attempt = pending.obligation, pending.attempt
            if isinstance(obligation, ProofId):
                is_expired = checkpoint.period > obligation.period
                is_counted = (
                    checkpoint.period == obligation.period and obligation.slot in proved
                )
            else:
                is_expired = obligation.challenge < checkpoint.closed_challenge_end
                is_counted = (
                    obligation.challenge < checkpoint.challenge_count
                    and obligation.challenge not in unanswered
                )
            if is_expired or is_counted:
                pending.is_closed, attempt.is_confirmed = True, not is_expired
                continue
            self._unconfirmed[status.provider].append(pending)
            if (
                pending.answer_round is not None
                and checkpoint.round >= pending.answer_round + CENSORSHIP_ROUNDS
                and not attempt.rejections
            ):
                pending.answer_round = None
                self._send_queue.append(pending)

    async def confirm_evidence(self, group: list[int]) -> None:
        """Polls the certified status of `group` 12 times per response window."""
        monitor, parameters = self._monitor, self._monitor.chain.parameters
        window_ms = parameters.response_window_rounds * parameters.min_round_interval_ms
        while True:
            client, delay_seconds = monitor.choose_client(), 0.2
            async with monitor.guard_request(client, QUERY_TIMEOUT_SECONDS):
                checkpoint, statuses = await client.get_certified_statuses(group)
                monitor.record_checkpoint(checkpoint)
                for status in statuses:
                    self._apply_status(checkpoint, status)
                if checkpoint.index + 1 >= monitor.certified_index:
                    delay_seconds = window_ms / 12_000
            await asyncio.sleep(delay_seconds)
