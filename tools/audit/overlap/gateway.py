"""A group of providers that follows certified statuses, and never resends protected evidence."""

import asyncio
from collections.abc import Iterator
from dataclasses import dataclass, field

import aiohttp
from nacl.signing import SigningKey

from ..client.api import Page, ValidatorClient
from ..client.chain import Submission, compute_response_token, compute_token
from ..client.formats import (
    Checkpoint,
    Digest,
    Evidence,
    Obligation,
    OpenChallenge,
    OwedSlot,
    ProofId,
    ProviderStatus,
    ResponseId,
    compute_owed_digest,
    decode_bitmap,
)
from ..client.receipts import (
    CoverageTerms,
    compute_proof_terms,
    compute_response_terms,
)
from ..monitor import SUBMIT_TIMEOUT_SECONDS
from ..providers import MAX_BATCH_BYTES, MAX_BATCH_SIZE, PLAIN_REQUEST_PROBABILITY
from .plan import BYZANTINE_VALIDATOR, TIMELY_ROUNDS, Plan, Role
from .record import Attempt
from .view import View, get_generation

RESEND_SECONDS = 1.2


@dataclass(slots=True)
class Pending:
    provider: int
    slot: int
    # Those of a challenge, or None for a proof.
    challenge: OpenChallenge | None
    # A proof starts this many rounds before the deadline.
    lead_rounds: int = 10**9
    terms: set[CoverageTerms] = field(default_factory=set)
    attempt: Attempt | None = None
    evidence: Evidence | None = None
    send_time: float = 0
    last_validator: int = -1

    def is_settled(self) -> bool:
        attempt = self.attempt
        return attempt is not None and (
            attempt.evidence == "none"
            or attempt.has_honest_receipt
            or attempt.has_covering_receipt
            or attempt.is_confirmed
            or attempt.rejection is not None
        )


class Gateway:
    def __init__(
        self, view: View, plan: Plan, keys: dict[int, list[SigningKey]]
    ) -> None:
        """`keys` has each provider's keys by index. The market appends to those lists."""
        self._view = view
        self._plan = plan
        self._keys = keys
        self._key_indexes = dict.fromkeys(keys, 0)
        self._random = plan.create_random(f"gateway/{min(keys)}")
        self._owed_slots: dict[Digest, list[int]] = {}
        self._checkpoint: Checkpoint | None = None
        self._pending: dict[Obligation, Pending] = {}
        # The obligations that need no further request, until they close.
        self._settled: dict[Obligation, Pending] = {}

    def _add_obligation(
        self,
        obligation: Obligation,
        provider: int,
        slot: int,
        terms: OpenChallenge | None,
    ) -> Pending:
        if known := self._pending.get(obligation) or self._settled.get(obligation):
            return known
        pending = self._pending[obligation] = Pending(provider, slot, terms)
        if terms is None and self._plan.roles[slot] == Role.LATE:
            pending.lead_rounds = self._random.randint(-5, TIMELY_ROUNDS)
        return pending

    def _apply_statuses(
        self, checkpoint: Checkpoint, statuses: list[ProviderStatus]
    ) -> None:
        parameters, generation = self._view.chain.parameters, get_generation(checkpoint)
        if previous := self._checkpoint:
            if (generation, checkpoint.index) <= (
                get_generation(previous),
                previous.index,
            ):
                return
            restarts = range(get_generation(previous) + 1, generation + 1)
            # Any other restart must keep what was receipted before it.
            if self._view.record.lossy_generations.intersection(restarts):
                self._pending, self._settled = {}, {}
        self._checkpoint = checkpoint
        proof_terms = compute_proof_terms(checkpoint, parameters)
        unproved: set[Obligation] = set()
        for status in statuses:
            provider, lifecycle = status.provider, status.lifecycle
            key = lifecycle.rotated_key if lifecycle else None
            self._key_indexes[provider] = key.key_index if key else 0
            proved = set(decode_bitmap(status.proved))
            for position, slot in enumerate(self._owed_slots[status.owed_digest]):
                proof = ProofId(slot, checkpoint.period)
                pending = self._add_obligation(proof, provider, slot, None)
                pending.terms.add(proof_terms)
                if pending.attempt and position in proved:
                    pending.attempt.is_confirmed = True
            for terms in status.open_challenges:
                unproved.add(response := ResponseId(terms.challenge))
                if terms.get_sequence() is not None:
                    pending = self._add_obligation(
                        response, provider, terms.slot, terms
                    )
                    if coverage := compute_response_terms(
                        checkpoint, parameters, terms
                    ):
                        pending.terms.add(coverage)
        for table in self._pending, self._settled:
            for obligation, pending in list(table.items()):
                if isinstance(obligation, ProofId):
                    if obligation.period < checkpoint.period:
                        del table[obligation]
                elif obligation.challenge < checkpoint.closed_challenge_end:
                    del table[obligation]
                elif obligation not in unproved and pending.attempt:
                    pending.attempt.is_confirmed = True

    async def _poll_statuses(self, session: aiohttp.ClientSession) -> None:
        while True:
            client = self._view.choose_client(session, self._random)
            async with self._view.guard_request(client, 1.5):
                checkpoint, statuses = await client.get_certified_statuses(
                    list(self._keys)
                )
                self._view.record_checkpoint(checkpoint)
                for status in statuses:
                    if status.owed_digest not in self._owed_slots:
                        path = f"providers/{status.provider}/slots"
                        slots = await client.list_items(path, Page[OwedSlot])
                        digest = compute_owed_digest(slots)
                        self._owed_slots[digest] = [owed.slot for owed in slots]
                # A list that does not match is requested again: it can be of another period.
                if all(status.owed_digest in self._owed_slots for status in statuses):
                    self._apply_statuses(checkpoint, statuses)
            await asyncio.sleep(0.4)

    def _start_attempt(self, checkpoint: Checkpoint, pending: Pending) -> None:
        view, plan, slot, terms = (
            self._view,
            self._plan,
            pending.slot,
            pending.challenge,
        )
        period = None if terms else checkpoint.period
        kind = (
            plan.choose_response(slot)
            if period is None
            else plan.choose_proof(slot, period)
        )
        if slot in view.record.deleted_slots:
            kind = "none"
        challenge = terms.challenge if terms else None
        pending.attempt = Attempt(
            slot, period, challenge, get_generation(checkpoint), kind, view.round
        )
        view.record.attempts.append(pending.attempt)
        tree, parameters = plan.get_tree(slot), view.chain.parameters
        commitment = bytes.fromhex(tree.content.commitment)
        if terms is None:
            token = compute_token(
                ProofId(slot, checkpoint.period), checkpoint.period_seed, commitment
            )
            evidence = Evidence(
                "compact", tree.open_samples(token, parameters.proof_sample_count)
            )
        elif terms.extent_index is None:
            token = compute_response_token(terms, commitment)
            evidence = Evidence(
                "compact", tree.open_samples(token, parameters.response_sample_count)
            )
        else:
            evidence = Evidence("extent", tree.open_extent(terms.extent_index))
        if kind == "invalid":
            value = bytearray(evidence.value)
            value[self._random.randrange(len(value))] ^= 1
            evidence = Evidence(evidence.scheme, bytes(value))
        pending.evidence = evidence

    def _list_due_items(
        self, checkpoint: Checkpoint
    ) -> Iterator[tuple[Obligation, Pending, Submission]]:
        chain, now = self._view.chain, asyncio.get_running_loop().time()
        remaining_rounds = (
            checkpoint.compute_deadline(chain.parameters) - self._view.round
        )
        for obligation, pending in list(self._pending.items()):
            if remaining_rounds > pending.lead_rounds or now < pending.send_time:
                continue
            if pending.attempt is None:
                self._start_attempt(checkpoint, pending)
            if pending.is_settled() or pending.evidence is None:
                self._settled[obligation] = self._pending.pop(obligation)
                continue
            provider, pending.send_time = pending.provider, now + RESEND_SECONDS
            key = self._keys[provider][self._key_indexes[provider]]
            if isinstance(obligation, ProofId):
                signed = chain.sign_proof(key, provider, obligation, pending.evidence)
            else:
                signed = chain.sign_response(
                    key, provider, obligation.challenge, pending.evidence
                )
            yield obligation, pending, signed

    async def _send_batch(
        self,
        client: ValidatorClient,
        batch: list[tuple[Obligation, Pending, Submission]],
    ) -> None:
        is_certified = self._random.random() >= PLAIN_REQUEST_PROBABILITY
        is_honest = client.index != BYZANTINE_VALIDATOR
        for _, pending, _ in batch:
            pending.last_validator = client.index
        async with self._view.guard_request(client, SUBMIT_TIMEOUT_SECONDS):
            results, receipted, certified_receipts = await client.submit_batch(
                [signed for _, _, signed in batch], is_certified
            )
            covered = {
                path.request_index
                for receipt in certified_receipts
                for path in receipt.submission_paths
                if any(
                    terms.is_covered_by(receipt.header)
                    for terms in batch[path.request_index][1].terms
                )
            }
            for index, (obligation, pending, _) in enumerate(batch):
                if attempt := pending.attempt:
                    attempt.has_covering_receipt |= index in covered
                    attempt.has_honest_receipt |= is_honest and obligation in receipted
                    attempt.has_byzantine_receipt |= (
                        not is_honest and obligation in receipted
                    )
                    if is_honest and not results[index].is_retryable():
                        attempt.rejection = attempt.rejection or results[index].reason

    async def run_providers(self) -> None:
        async with (
            aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session,
            asyncio.TaskGroup() as tasks,
        ):
            # With two loops, one validator that hangs does not delay a status.
            for _ in range(2):
                tasks.create_task(self._poll_statuses(session))
            while True:
                await asyncio.sleep(0.1)
                batch, byte_count = [], 0
                for item in (
                    self._list_due_items(self._checkpoint) if self._checkpoint else ()
                ):
                    batch.append(item)
                    byte_count += len(item[2].ordered_encoding)
                    if (
                        len(batch) == MAX_BATCH_SIZE
                        or byte_count > MAX_BATCH_BYTES - 70_000
                    ):
                        break
                if batch:
                    client = self._view.choose_client(
                        session, self._random, batch[0][1].last_validator
                    )
                    tasks.create_task(self._send_batch(client, batch))
