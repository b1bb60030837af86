"""The client against the published test vectors."""

import json
from pathlib import Path

import msgspec
import pytest
from blake3 import blake3
from msgspec.structs import replace
from nacl.bindings import (
    crypto_core_ed25519_scalar_reduce,
    crypto_scalarmult_ed25519_base_noclamp,
)
from nacl.signing import SigningKey, VerifyKey

from ..client import formats
from ..client.chain import Chain, Submission, VerificationError, verify_opening
from ..client.compact import CompactTree
from ..client.events import REJECTION_CODES, Event
from ..client.extents import verify_extent
from ..client.openings import OpeningEvent
from ..client.operations import (
    AdoptCompactScheme,
    AuthorityAction,
    MarketOperation,
    ProviderAction,
    tag_variant,
)
from ..client.receipts import CertifiedReceipt, CoverageTerms, compute_response_terms
from ..client.records import LogProof, verify_log
from ..client.tuples import TUPLE_SIZE, FileTuples, compute_commitment, hash_node

VECTORS = json.loads((Path(__file__).parents[3] / "docs/test-vectors.json").read_text())
CHAIN = Chain(msgspec.convert(VECTORS["genesis"]["json"], formats.Genesis))
VERSION_3, COMPACT = VECTORS["version_3"], VECTORS["compact"]
DETAILED_VERDICTS = [
    *VECTORS["verdict_details"]["verdicts"],
    {"proof": VERSION_3["verdict_proof"], "verdict": VERSION_3["verdict"]},
]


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
    with pytest.raises(VerificationError, match="v1/receipt signature"):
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
        (VERSION_3["open_challenge"], formats.OpenChallenge),
        (COMPACT["genesis"], formats.Genesis),
        (VECTORS["extent_challenge"]["terms"], formats.OpenChallenge),
    ],
)
def test_binary_encoding(vector, vector_type):
    assert (
        msgspec.convert(vector["json"], vector_type).encode().hex() == vector["binary"]
    )


def test_missing_provider_cannot_be_changed():
    obligation, proof = decode_verdict(DETAILED_VERDICTS[-1])
    proof.details.chunk.slots.missing_providers[0] += 1
    with pytest.raises(VerificationError, match="does not prove the details"):
        CHAIN.verify_verdict(obligation, proof)


@pytest.mark.parametrize("field", formats.CheckpointTiming.__struct_fields__)
def test_checkpoint_timing_cannot_be_changed(field):
    certified = decode_verdict(DETAILED_VERDICTS[-1])[1].certified
    timing = CHAIN.verify_checkpoint(certified).get_timing()
    setattr(timing, field, getattr(timing, field) + 1)
    with pytest.raises(VerificationError, match="is not for checkpoint"):
        CHAIN.verify_checkpoint(certified)


@pytest.mark.parametrize("vector", COMPACT["files"])
def test_compact_commitment_and_evidence(vector):
    size_bytes = vector["content"]["size_bytes"]
    tree = CompactTree(bytes(index % 251 for index in range(size_bytes)))
    assert msgspec.to_builtins(tree.content) == vector["content"]
    for case in vector["proof"], vector["response"]:
        value = tree.open_samples(
            bytes.fromhex(case["token"]), len(case["leaf_indexes"])
        )
        assert (
            formats.Evidence("compact", value).encode().hex()
            == case["evidence"]["binary"]
        )


def derive_public_key(file):
    mask_key = blake3(file, derive_key_context="proofledger/v3/compact-tree/mask")
    scalar = crypto_core_ed25519_scalar_reduce(mask_key.digest() + bytes(32))
    return crypto_scalarmult_ed25519_base_noclamp(scalar)


@pytest.mark.parametrize("vector", VECTORS["keyed_files"])
def test_keyed_commitment_and_evidence(vector):
    file = bytes(index % 251 for index in range(vector["content"]["size_bytes"]))
    tree = CompactTree(file)
    public_key = derive_public_key(file)
    unkeyed = bytes.fromhex(tree.content.commitment)
    digest = formats.hash_tagged("keyed-commitment", unkeyed + public_key, 4)
    assert vector["content"]["commitment"] == unkeyed[:16].hex() + digest[:32]
    for case in vector["proof"], vector["response"]:
        token = bytes.fromhex(case["token"])
        evidence = bytes.fromhex(case["evidence"]["json"]["compact"])
        openings = tree.open_samples(token, len(case["leaf_indexes"]))
        assert evidence[:-64] == openings + unkeyed[16:] + public_key
        message = b"\x18proofledger/v4/key-proof" + token
        VerifyKey(public_key).verify(message, evidence[-64:])


def build_vector_file(vector):
    size_bytes = vector["content"]["size_bytes"]
    return (bytes(range(251)) * (size_bytes // 251 + 1))[:size_bytes]


@pytest.mark.parametrize("vector", VECTORS["tuple_files"])
def test_tuple_proof(vector):
    tuples, case = FileTuples(build_vector_file(vector)), vector["proof"]
    token = bytes.fromhex(case["token"])
    indexes = tuples.select_tuples(token, vector["proof_sample_count"])
    assert indexes == vector["tuple_indexes"]
    evidence = bytes.fromhex(case["evidence"]["json"]["compact"])
    size = TUPLE_SIZE + 16 * (tuples.tuple_count - 1).bit_length() + 16
    assert len(evidence) == size * len(indexes)
    keyed = bytes.fromhex(vector["keyed_commitment"])
    for number, index in enumerate(indexes):
        opening = evidence[size * number :][:size]
        group, position = divmod(index, tuples.page_symbols)
        assert opening.startswith(tuples.build_group(group)[position])
        assert opening.endswith(keyed[16:])
        commitment = compute_commitment(keyed[:16], index, opening)
        assert commitment.hex() == vector["content"]["commitment"]


def test_tuple_commitment_and_response():
    vector = VECTORS["tuple_files"][0]
    file, case = build_vector_file(vector), vector["response"]
    tree, tuples = CompactTree(file), FileTuples(file)
    unkeyed = bytes.fromhex(tree.content.commitment)
    salt, public_key = unkeyed[:16], derive_public_key(file)
    keyed_root = bytes.fromhex(
        formats.hash_tagged("keyed-commitment", unkeyed + public_key, 4)[:32]
    )
    tuple_root = tuples.compute_root(salt)
    height = (tuples.tuple_count - 1).bit_length() + 1
    commitment = salt + hash_node(salt, height, 0, tuple_root + keyed_root)
    assert commitment.hex() == vector["content"]["commitment"]
    openings = tree.open_samples(bytes.fromhex(case["token"]), 1)
    expected = openings + public_key + tuple_root
    assert case["evidence"]["json"]["compact"] == expected.hex()

    proof, count = vector["proof"], len(vector["tuple_indexes"])
    openings = tree.open_samples(bytes.fromhex(proof["token"]), count + 1)
    leaf_opening = openings[len(openings) // (count + 1) * count :]
    suffix = (leaf_opening + public_key + tuple_root).hex()
    expected_proof = proof["evidence"]["json"]["compact"] + suffix
    assert vector["proof_with_leaf"]["evidence"]["json"]["compact"] == expected_proof


@pytest.mark.parametrize("vector", VECTORS["extents"])
def test_extent_proof(vector):
    content = msgspec.convert(vector["content"], formats.SlotContent)
    file, index = build_vector_file(vector), vector["extent_index"]
    tree, proof = CompactTree(file), bytes.fromhex(vector["proof"])
    link = b"" if tree.content == content else derive_public_key(file)
    assert tree.open_extent(index) + link == proof
    assert len(verify_extent(content, index, proof)) == len(file) % 65536
    variants = [proof[1:], proof + bytes(16), proof + bytes(32)]
    for offset in range(0, len(proof), 16):
        variants.append(proof[:offset] + bytes(16) + proof[offset + 16 :])
    for variant in set(variants) - {proof}:
        with pytest.raises(VerificationError):
            verify_extent(content, index, variant)


def test_extent_challenge_and_its_response():
    vectors, key = VECTORS["extent_challenge"], SigningKey(bytes(32))
    evidence = formats.Evidence("extent", bytes.fromhex(VECTORS["extents"][0]["proof"]))
    request = CHAIN.sign_extent_challenge(key, 1, 3, 0, 7, 300)
    response = CHAIN.sign_response(key, 2, 1409, evidence)
    for name, submission, suffix in [
        ("request", request, "01" + request.signature),
        ("response", response, "00"),
    ]:
        assert submission.body == vectors[name]["json"]
        assert submission.ordered_encoding.hex() == vectors[name]["binary"] + suffix
    details = msgspec.convert(vectors["details"]["json"], formats.DetailChunk)
    assert details.encode_challenges().hex() == vectors["details"]["binary"]


def test_version_3_submissions():
    chain = Chain(msgspec.convert(COMPACT["genesis"]["json"], formats.Genesis))
    vectors = COMPACT["submissions"]
    keys = [SigningKey(bytes.fromhex(vector["secret_seed"])) for vector in vectors]
    value = bytes.fromhex(COMPACT["files"][1]["proof"]["evidence"]["json"]["compact"])
    submissions = [
        chain.sign_proof(
            keys[0], 2, formats.ProofId(3, 2), formats.Evidence("compact", value)
        ),
        chain.sign_challenges(keys[1], 0, [3, 1], 77, 1300),
        chain.sign_operation(keys[2], 0, AdoptCompactScheme(9, 2, 1)),
    ]
    for submission, vector in zip(submissions, vectors, strict=True):
        signed = {"body": submission.body, "signature": submission.signature}
        assert signed == vector["submission"]["json"]
        assert submission.ordered_encoding.hex() == vector["ordered_binary"]


def decode_certified_receipt():
    """Returns the receipt and the request that it answers."""
    vector = VERSION_3["certified_receipt"]
    encoding = bytes.fromhex(vector["ordered_submission"]["binary"])
    receipt = msgspec.convert(vector["receipt"]["json"], CertifiedReceipt)
    return receipt, [Submission({}, "", encoding)]


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (
            lambda receipt: {"signers": "0a", "signatures": receipt.signatures[1:]},
            "not a quorum",
        ),
        (lambda receipt: {"signatures": receipt.signatures[:2]}, "2 signatures"),
        (
            lambda receipt: {"signatures": receipt.signatures[::-1]},
            "v3/promise signature",
        ),
        (lambda receipt: {"signers": "07"}, "v3/promise signature"),
        (
            lambda receipt: {"header": replace(receipt.header, due_round=1)},
            "v3/promise signature",
        ),
    ],
)
def test_certified_receipt_needs_promises_of_a_quorum(change, message):
    receipt, request = decode_certified_receipt()
    CHAIN.verify_certified_receipt(receipt, request)
    with pytest.raises(VerificationError, match=message):
        CHAIN.verify_certified_receipt(replace(receipt, **change(receipt)), request)


@pytest.mark.parametrize(
    "change", [{"request_index": 1}, {"leaf_index": 3}, {"siblings": []}]
)
def test_certified_receipt_needs_its_merkle_path(change):
    receipt, request = decode_certified_receipt()
    receipt.submission_paths[0] = replace(receipt.submission_paths[0], **change)
    with pytest.raises(VerificationError, match="does not hold submission"):
        CHAIN.verify_certified_receipt(receipt, request)


def test_coverage_needs_every_condition():
    header = decode_certified_receipt()[0].header
    terms = CoverageTerms(header.epoch, header.round - 1, header.due_round)
    assert terms.is_covered_by(header)
    assert not terms.is_covered_by(replace(header, due_round=0))
    assert not replace(terms, epoch=header.epoch + 1).is_covered_by(header)
    assert not replace(terms, created_round=header.round).is_covered_by(header)
    assert not replace(terms, deadline_round=header.due_round - 1).is_covered_by(header)


def test_challenge_deadline_includes_saturated_rounds():
    checkpoint = decode_verdict(DETAILED_VERDICTS[-1])[1].certified.checkpoint
    challenge = msgspec.convert(
        VERSION_3["open_challenge"]["json"], formats.OpenChallenge
    )
    terms = compute_response_terms(checkpoint, CHAIN.parameters, challenge)
    assert terms.deadline_round == VERSION_3["challenge_deadline_round"]


def test_checkpoint_after_a_recovery():
    vector = VERSION_3["recovered_checkpoint"]
    checkpoint = msgspec.convert(vector["checkpoint"]["json"], formats.Checkpoint)
    assert checkpoint.compute_digest() == vector["digest"]


VERSION_5 = VECTORS["version_5"]
RESTARTED_CHAIN = Chain(msgspec.convert(VERSION_5["genesis"], formats.Genesis))


def test_manifest_covers_its_kind():
    manifest = msgspec.convert(VERSION_5["manifest"]["json"], formats.Handover)
    RESTARTED_CHAIN.verify_handover(manifest)
    manifest.certified.checkpoint.extension.restart.kind = "migration"
    with pytest.raises(VerificationError, match="is not for checkpoint"):
        RESTARTED_CHAIN.verify_handover(manifest)


def test_receipts_of_version_5_cover_their_identity():
    receipt = msgspec.convert(VERSION_5["receipt"]["json"], formats.Receipt)
    certified = msgspec.convert(
        VERSION_5["certified_receipt"]["json"], CertifiedReceipt
    )
    assert RESTARTED_CHAIN.verify_receipt(receipt) == {formats.ResponseId(7)}
    RESTARTED_CHAIN.verify_certified_receipt(certified, [])
    for identity in None, replace(receipt.identity, generation=2):
        with pytest.raises(VerificationError, match="receipt signature"):
            RESTARTED_CHAIN.verify_receipt(replace(receipt, identity=identity))
        header = replace(certified.header, identity=identity)
        with pytest.raises(VerificationError, match="promise signature"):
            RESTARTED_CHAIN.verify_certified_receipt(
                replace(certified, header=header), []
            )


def test_endorsements_prove_an_opening():
    event = msgspec.convert(VERSION_5["opening_event"], OpeningEvent)
    opening, endorsed = event.opening, event.endorsed
    batch = RESTARTED_CHAIN.verify_endorsements(endorsed)
    verify_opening(opening, event.path, batch)
    with pytest.raises(VerificationError, match="does not hold"):
        terms = replace(opening.terms, seed="00" * 32)
        verify_opening(replace(opening, terms=terms), event.path, batch)
    for forged, message in [
        (replace(endorsed, signers="01", signatures=endorsed.signatures[:1]), "1/3"),
        (replace(endorsed, batch=replace(batch, first_sequence=1 << 40)), "signature"),
    ]:
        with pytest.raises(VerificationError, match=message):
            RESTARTED_CHAIN.verify_endorsements(forged)


def test_status_with_a_heartbeat():
    status = msgspec.convert(VERSION_5["status"]["json"], formats.ProviderStatus)
    assert status.encode().hex() == VERSION_5["status"]["binary"]


def test_event_encodings_and_proof():
    vectors = VECTORS["records"]
    events = [msgspec.convert(event["json"], Event) for event in vectors["events"]]
    assert [event.encode().hex() for event in events] == [
        event["binary"] for event in vectors["events"]
    ]
    chain = Chain(msgspec.convert(vectors["genesis"], formats.Genesis))
    proof = msgspec.convert(vectors["event_proof"]["json"], LogProof[Event])
    assert verify_log(chain, proof) == events
    proof.earlier_digest = None
    with pytest.raises(VerificationError, match="does not prove the segments"):
        verify_log(chain, proof)


def test_verdict_proves_its_slot_state():
    vectors = VECTORS["records"]
    chain = Chain(msgspec.convert(vectors["genesis"], formats.Genesis))
    obligation, proof = decode_verdict({"proof": vectors["verdict_proof"]})
    assert chain.verify_verdict(obligation, proof) == "proved"
    proof.details.slot_state.state = replace(proof.details.slot_state.state, customer=0)
    with pytest.raises(VerificationError, match="does not prove the details"):
        chain.verify_verdict(obligation, proof)


def test_lifecycle_encodings():
    vectors = VECTORS["lifecycle"]
    status = msgspec.convert(vectors["status"]["json"], formats.ProviderStatus)
    assert status.encode().hex() == vectors["status"]["binary"]
    submissions = [(vectors["rotation"], "market", MarketOperation, 9)]
    submissions += [
        (vector["submission"], "authority", AuthorityAction, 13)
        for vector in vectors["authority_operations"]
    ]
    submissions += [
        (vector, "provider", ProviderAction, 17)
        for vector in vectors["ordered_provider_operations"]
    ]
    for vector, signer, union, offset in submissions:
        variant = vector["json"]["body"][signer]["operation"]
        encoded = msgspec.convert(tag_variant(variant), union).encode()
        assert bytes.fromhex(vector["binary"])[offset:].startswith(encoded)


def test_rejection_codes_are_those_of_the_schema():
    document = json.loads((Path(__file__).parents[3] / "docs/openapi.json").read_text())
    names = document["components"]["schemas"]["Rejection"]["enum"]
    assert REJECTION_CODES == {name: names.index(name) for name in REJECTION_CODES}
