"""An index of a record and its first history; `check_agreement` covers the others."""

import pickle

from ..billing_history import History, verify_history
from ..client.chain import Chain, VerificationError
from ..client.formats import (
    Checkpoint,
    MissedChallenge,
    Obligation,
    ProofId,
    ResponseId,
)
from .plan import Plan
from .record import Attempt, OverlapRecord
from .view import get_generation


def get_obligation(attempt: Attempt) -> Obligation:
    if attempt.period is None:
        return ResponseId(attempt.challenge or 0)
    return ProofId(attempt.slot, attempt.period)


class Outcome:
    def __init__(
        self,
        record: OverlapRecord,
        chain: Chain,
        plan: Plan,
        logs: History | None = None,
    ) -> None:
        """Raises `VerificationError` unless the record is authentic. `logs` are verified already."""
        if not record.histories or record.billing is None:
            raise VerificationError("the record has no history")
        self.record, self.chain, self.plan = record, chain, plan
        self.history = record.histories[0]
        for handover in self.history.handovers:
            chain.verify_handover(handover)
        self.logs = (
            pickle.loads(pickle.dumps(logs))
            if logs
            else verify_history(record.billing, chain)
        )
        self.checkpoints = [info.checkpoint for info in self.history.checkpoints]
        self.final = self.checkpoints[record.final_index - 1]
        self.misses = self.history.get_misses()
        self.manifests = {
            get_generation(checkpoint): checkpoint
            for checkpoint in self.checkpoints
            if checkpoint.get_extension().restart
        }
        self.lossy_manifests = [
            manifest
            for generation, manifest in self.manifests.items()
            if generation in record.lossy_generations
        ]
        self.released_slots = {
            entry.target
            for entry in record.acknowledgements
            if entry.kind == "release_slot"
        }
        self.attempts = [
            (get_obligation(attempt), attempt)
            for attempt in record.attempts
            if not self._is_void(attempt)
        ]

    def list_losses_after(self, generation: int) -> list[Checkpoint]:
        return [
            manifest
            for manifest in self.lossy_manifests
            if get_generation(manifest) > generation
        ]

    def _is_void(self, attempt: Attempt) -> bool:
        """A recovery from backups voids the evidence for what was open at its base."""
        return any(
            (attempt.challenge or 0) >= manifest.closed_challenge_end
            if attempt.period is None
            else attempt.period >= manifest.period
            for manifest in self.list_losses_after(attempt.generation)
        )

    def is_dropped(self, generation: int, challenge: int) -> bool:
        """Any restart drops the challenges that its base has not filed."""
        return any(
            challenge >= manifest.challenge_count
            for later, manifest in self.manifests.items()
            if later > generation
        )

    def is_waivable(self, slot: int, period: int) -> bool:
        """A recovery from backups waives the slots that leave in the period that it reopens."""
        return slot in self.released_slots and any(
            period == manifest.period for manifest in self.lossy_manifests
        )

    def is_waived_miss(self, miss: MissedChallenge) -> bool:
        """A recovery also waives each open challenge whose slot leaves then, or has left."""

        def has_left(period: int) -> bool:
            results = self.logs.slot_results[period : period + 1]
            return any(
                result[miss.slot].state.provider != miss.provider for result in results
            )

        return any(
            (restart := manifest.get_extension().restart)
            and restart.kind == "recovery"
            and miss.challenge >= manifest.closed_challenge_end
            and miss.period <= manifest.period
            and (
                has_left(manifest.period)
                or self.is_waivable(miss.slot, manifest.period)
            )
            for manifest in self.manifests.values()
        )
