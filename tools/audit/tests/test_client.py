"""The client against the published test vectors."""

import json
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from ..client import formats
from ..client.chain import Chain, VerificationError

VECTORS = json.loads((Path(__file__).parents[3] / "docs/test-vectors.json").read_text())
CHAIN = Chain(msgspec.convert(VECTORS["genesis"]["json"], formats.Genesis))
DETAILED_VERDICTS = VECTORS["verdict_details"]["verdicts"]


def decode_verdict(vector):
    body = vector["proof"]["json"]
    obligation = msgspec.convert(body["obligation"], formats.TaggedObligation)
    return obligation.get_variant(), msgspec.convert(body, formats.VerdictProof)


def decode_vector(name, vector_type):
    return msgspec.convert(VECTORS[name]["json"], vector_type)


def test_chain_id():
    assert CHAIN.chain_id == VECTORS["chain_id"]


def test_receipt_covers_exactly_its_obligations():
    receipt = decode_vector("receipt", formats.Receipt)
    assert CHAIN.verify_receipt(receipt) == {
        formats.ProofId(1024, 1),
        formats.ResponseId(1125),
    }
    receipt.obligations.pop()
    with pytest.raises(VerificationError, match="receipt signature"):
        CHAIN.verify_receipt(receipt)


@pytest.mark.parametrize("signers", ["", "01", "ff", "0f00"])
def test_certificate_needs_a_quorum(signers):
    certified = decode_vector("certified_checkpoint", formats.CertifiedCheckpoint)
    assert (
        CHAIN.verify_checkpoint(certified).compute_digest()
        == VECTORS["checkpoint_digest"]
    )
    with pytest.raises(VerificationError, match="not a quorum"):
        CHAIN.verify_certificate(replace(certified.certificate, signers=signers))


def test_status_cannot_hide_a_challenge():
    proof = decode_vector("status_proof", formats.StatusProof)
    answer = formats.CertifiedStatus(
        decode_vector("certified_checkpoint", formats.CertifiedCheckpoint), [proof]
    )
    CHAIN.verify_statuses(answer)
    proof.status.open_challenges.pop()
    with pytest.raises(VerificationError, match="Merkle path"):
        CHAIN.verify_statuses(answer)


@pytest.mark.parametrize("vector", VECTORS["verdicts"] + DETAILED_VERDICTS)
def test_verdict_needs_its_merkle_path(vector):
    obligation, proof = decode_verdict(vector)
    assert CHAIN.verify_verdict(obligation, proof) == vector["verdict"]
    proof.path[0] = "11" * 32
    with pytest.raises(VerificationError, match="does not prove"):
        CHAIN.verify_verdict(obligation, proof)


@pytest.mark.parametrize("vector", DETAILED_VERDICTS)
def test_verdict_details_cannot_be_changed_or_omitted(vector):
    obligation, proof = decode_verdict(vector)
    for details in None, replace(proof.details, chunk=formats.DetailChunk("ff")):
        with pytest.raises(VerificationError, match="does not prove the details"):
            CHAIN.verify_verdict(obligation, replace(proof, details=details))


@pytest.mark.parametrize(
    ("vector", "vector_type"),
    [
        (VECTORS["offer"]["offer"], formats.Offer),
        (VECTORS["offer"]["status"], formats.ProviderStatus),
        (VECTORS["shared_opening"]["open_challenge"], formats.OpenChallenge),
        (VECTORS["shared_opening"]["missed_challenge"], formats.MissedChallenge),
    ],
)
def test_version_2_encoding(vector, vector_type):
    assert (
        msgspec.convert(vector["json"], vector_type).encode().hex() == vector["binary"]
    )
