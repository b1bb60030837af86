"""The keys and evidence with which a shard's providers sign, honestly or not."""

from collections.abc import Callable

from nacl.signing import SigningKey

from .client.formats import Evidence, Obligation, Parameters, ProofId, ResponseId
from .record import EvidenceKind
from .scenario import ADOPTED_SAMPLE_COUNTS, Behavior, Market, Scenario


class Signers:
    def __init__(
        self, scenario: Scenario, parameters: Parameters, market: Market, shard: int
    ) -> None:
        self._sample_counts = (
            (parameters.proof_sample_count, parameters.response_sample_count)
            if scenario.adoption_period is None
            else ADOPTED_SAMPLE_COUNTS
        )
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

    def build_evidence(
        self,
        provider: int,
        slot: int,
        compute_token: Callable[[bytes], bytes],
        is_response: bool = False,
    ) -> Evidence:
        """`compute_token` takes the commitment. A forger inverts one pseudorandom bit."""
        token = compute_token(
            bytes.fromhex(self._scenario.derive_content(slot).commitment)
        )
        tree = self._scenario.derive_tree(slot)
        value = bytearray(
            tree.open_samples(token, self._sample_counts[is_response])
            if tree
            else token
        )
        if self._behaviors[provider] == Behavior.INVALID_EVIDENCE:
            index, bit = divmod(int.from_bytes(token) % (8 * len(value)), 8)
            value[index] ^= 1 << bit
        return Evidence("compact" if tree else "token", bytes(value))
