"""A shard's providers: they send evidence until a promise or a certified status protects it."""

import asyncio
from collections import defaultdict
from dataclasses import dataclass
from functools import partial
from heapq import heappop, heappush
from itertools import accumulate

from .client.api import ValidatorClient
from .client.chain import (
    Submission,
    VerificationError,
    compute_response_token,
    compute_token,
    verify_condition,
)
from .client.formats import (
    Checkpoint,
    Obligation,
    OpenChallenge,
    ProofId,
    ProviderStatus,
    ResponseId,
    decode_bitmap,
)
from .client.receipts import compute_response_terms
from .customer import DUPLICATE_PROBABILITY
from .heartbeats import Heartbeats
from .monitor import QUERY_TIMEOUT_SECONDS, SUBMIT_TIMEOUT_SECONDS, Monitor
from .offers import Offers
from .owed_slots import OwedSlots
from .record import Attempt
from .scenario import Behavior, Market
from .signers import Signers

MAX_BATCH_SIZE = 1024
# With the signatures of a whole batch, a request stays within 512 KiB.
MAX_BATCH_BYTES = 400_000
# These requests ask for no certified receipt, so a censor's answer verifies.
PLAIN_REQUEST_PROBABILITY = 0.2
# Evidence that is uncounted this many rounds after its receipt is sent again.
CENSORSHIP_ROUNDS = 7
# Challenge deadlines pass even while no certificate forms, so resend without one after this.
STALE_STATUS_ROUNDS = 30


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
    def __init__(
        self, monitor: Monitor, market: Market, tasks: asyncio.TaskGroup
    ) -> None:
        self._monitor = monitor
        self._record = monitor.record
        self._scenario = monitor.record.scenario
        shard = self._record.shard
        self._signers = Signers(self._scenario, monitor.chain.parameters, market, shard)
        self._owed_slots = OwedSlots(monitor, market.get_shard_owners(shard), tasks)
        self._offers = Offers(monitor, self._signers, tasks)
        registered_keys = {
            provider: key
            for provider, key in self._signers.keys.items()
            if market.behaviors[provider] != Behavior.INVALID_SIGNATURE
        }
        self.heartbeats = Heartbeats(monitor, registered_keys)
        self._unconfirmed: dict[int, list[Pending]] = defaultdict(list)
        self._send_queue: list[Pending] = []

    def _enqueue_evidence(self, provider: int, pending: Pending) -> None:
        self._unconfirmed[provider].append(pending)
        self._send_queue.append(pending)

    def _prove_slot(self, provider: int, proof: ProofId, due_round: int) -> None:
        monitor, signers = self._monitor, self._signers
        attempt = Attempt(
            proof.slot, signers.choose_evidence(provider, proof), due_round
        )
        self._record.proofs.setdefault(proof.period, {})[proof.slot] = attempt
        if attempt.evidence != "none":
            seed = monitor.period_seeds[proof.period]
            evidence = signers.build_evidence(
                provider, proof.slot, partial(compute_token, proof, seed)
            )
            submission = monitor.chain.sign_proof(
                signers.keys[provider], provider, proof, evidence
            )
            self._enqueue_evidence(provider, Pending(proof, attempt, submission))

    def _draw_deadline_offset(self) -> int:
        """95% of proofs form the stampede, and the others are uniform over the period."""
        random = self._monitor.random
        if random.random() < 0.05:
            return -random.randint(1, self._monitor.chain.parameters.period_rounds)
        # The stampede overruns the deadline, so receipts are requested in every round near it.
        return -random.randint(-5, self._scenario.stampede_rounds)

    async def schedule_proofs(self) -> None:
        monitor, updates = self._monitor, self._owed_slots.updates
        # For each period, a heap of (offset from the deadline, slot, provider).
        heaps: dict[int, list[tuple[int, int, int]]] = defaultdict(list)
        while True:
            await asyncio.sleep(0.02)
            while not updates.empty():
                period, provider, slots = updates.get_nowait()
                if period < self._scenario.period_count:
                    for slot in slots:
                        heappush(
                            heaps[period],
                            (self._draw_deadline_offset(), slot, provider),
                        )
            for period, heap in heaps.items():
                deadline = monitor.get_deadline(period)
                while heap and deadline + heap[0][0] <= monitor.round:
                    offset, slot, provider = heappop(heap)
                    self._prove_slot(provider, ProofId(slot, period), deadline + offset)

    def _answer_challenge(self, provider: int, terms: OpenChallenge) -> None:
        if terms.get_sequence() is None:
            return
        if known := self._record.responses.get(terms.challenge):
            verify_condition(
                (known.slot, known.opening) == (terms.slot, terms.opening),
                f"{terms} contradicts {known}",
            )
            known.earliest_deadline_round = max(
                known.earliest_deadline_round, terms.earliest_deadline_round
            )
            return
        monitor, signers = self._monitor, self._signers
        response = ResponseId(terms.challenge)
        attempt = self._record.responses[terms.challenge] = Attempt(
            terms.slot,
            signers.choose_evidence(provider, response),
            monitor.round,
            opening=terms.opening,
            earliest_deadline_round=terms.earliest_deadline_round,
            seed=terms.seed,
        )
        if attempt.evidence != "none":
            evidence = signers.build_evidence(
                provider,
                terms.slot,
                partial(compute_response_token, terms),
                is_response=True,
            )
            submission = monitor.chain.sign_response(
                signers.keys[provider], provider, terms.challenge, evidence
            )
            self._enqueue_evidence(provider, Pending(response, attempt, submission))

    async def follow_challenges(self, group: list[int]) -> None:
        """Resumes one of the two streams at another validator every 5 s."""
        cursor = 0
        while True:
            client = self._monitor.choose_client()
            streams = [client.stream_challenges, client.stream_openings]
            stream = self._monitor.random.choice(streams)
            async with self._monitor.guard_request(client, 5):
                async for terms in stream(group, cursor):
                    sequence = terms.get_sequence()
                    if (
                        sequence is None
                        or sequence < cursor
                        or terms.provider not in self._signers.keys
                    ):
                        raise VerificationError(
                            f"unexpected {terms} at cursor {cursor}"
                        )
                    cursor = sequence + 1
                    self._answer_challenge(terms.provider, terms)
            await asyncio.sleep(0.1)

    async def _send_batch(self, client: ValidatorClient, batch: list[Pending]) -> None:
        monitor = self._monitor
        is_certified = monitor.random.random() >= PLAIN_REQUEST_PROBABILITY
        is_delayed = self._scenario.is_delay_reported and any(
            pending.attempt.send_count for pending in batch
        )
        for pending in batch:
            pending.attempt.send_count += 1
            pending.last_validator = client.index
        async with monitor.guard_request(client, SUBMIT_TIMEOUT_SECONDS):
            results, receipted, certified_receipts = await client.submit_batch(
                [pending.submission for pending in batch], is_certified, is_delayed
            )
            for receipt in certified_receipts:
                monitor.on_certified_receipt(receipt.header.author)
                for path in receipt.submission_paths:
                    batch[path.request_index].attempt.fragments += (receipt.header,)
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
                sizes = accumulate(
                    len(pending.submission.ordered_encoding)
                    for pending in self._send_queue[:MAX_BATCH_SIZE]
                )
                item_count = sum(size <= MAX_BATCH_BYTES for size in sizes)
                for pending in self._send_queue[:item_count]:
                    if pending.answer_round is None and not pending.is_closed:
                        batches[
                            pending.last_validator, *pending.attempt.receipt_signers
                        ].append(pending)
                del self._send_queue[:item_count]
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

    def _is_protected(self, pending: Pending) -> bool:
        """Protected evidence is never resent, because a copy would hide a broken promise."""
        obligation, attempt = pending.obligation, pending.attempt
        candidates = (
            self._monitor.proof_terms[obligation.period]
            if isinstance(obligation, ProofId)
            else attempt.response_terms
        )
        return not self._monitor.honest.isdisjoint(attempt.receipt_signers) or any(
            terms.is_covered_by(header)
            for terms in candidates
            for header in attempt.fragments
        )

    def _apply_status(self, checkpoint: Checkpoint, status: ProviderStatus) -> None:
        self._owed_slots.apply_status(checkpoint, status)
        self._offers.apply_status(checkpoint, status)
        self.heartbeats.apply_status(checkpoint, status)
        for terms in status.open_challenges:
            self._answer_challenge(status.provider, terms)
            parameters = self._monitor.chain.parameters
            if coverage := compute_response_terms(checkpoint, parameters, terms):
                self._record.responses[terms.challenge].response_terms |= {coverage}
        unanswered = {terms.challenge for terms in status.open_challenges}
        slots = self._owed_slots.by_digest.get(status.owed_digest)
        proved = {slots[index] for index in decode_bitmap(status.proved) if slots}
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
            attempt.uncounted_round = max(attempt.uncounted_round, checkpoint.round)
            if (
                pending.answer_round is not None
                and (
                    checkpoint.round >= pending.answer_round + CENSORSHIP_ROUNDS
                    or self._monitor.round >= pending.answer_round + STALE_STATUS_ROUNDS
                )
                and not attempt.rejections
                and not self._is_protected(pending)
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
