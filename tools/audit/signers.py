"""The keys and commitments with which a shard's providers sign, honestly or not."""

from nacl.signing import SigningKey

from .client.formats import Obligation, ProofId, ResponseId
from .record import EvidenceKind
from .scenario import Behavior, Market, Scenario


class Signers:
    def __init__(self, scenario: Scenario, market: Market, shard: int) -> None:
        self._scenario = scenario
        self._behaviors = market.behaviors
        self.keys: dict[int, SigningKey] = {}
        for provider in scenario.list_providers(shard):
            is_forged = market.behaviors[provider] == Behavior.INVALID_SIGNATURE
            role = "unregistered" if is_forged else "provider"
            self.keys[provider] = scenario.derive_key(role, provider)

    def choose_evidence(
        self, provider: int, obligation: Obligation | None
    ) -> EvidenceKind:
        """`obligation` is None for an acceptance."""
        match self._behaviors[provider], obligation:
            case (Behavior.SILENT, _) | (Behavior.NO_RESPONSES, ResponseId()):
                return "none"
            case Behavior.OUTAGE, ProofId(period=period) if (
                period == self._scenario.period_count - 1
            ):
                return "none"
            case Behavior.INVALID_EVIDENCE | Behavior.INVALID_SIGNATURE, _:
                return "invalid"
        return "valid"

    def derive_commitment(self, provider: int, slot: int) -> bytes:
        is_forged = self._behaviors[provider] == Behavior.INVALID_EVIDENCE
        return self._scenario.derive_bytes("commitment", slot + is_forged)
