"""Signs submissions and verifies answers, with genesis as the only trust root."""

import time
from collections.abc import Iterable
from functools import lru_cache
from pathlib import Path
from struct import pack
from typing import Literal

import msgspec
from blake3 import blake3
from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey
from py_arkworks_bls12381 import GT, G1Point, G2Point

from . import formats, operations
from .formats import Checkpoint, Digest, Evidence, Hex, Obligation, ProofId, hash_tagged
from .merkle import is_valid_path
from .openings import EndorsedBatch, OpeningBatch, SeededOpening
from .receipts import CertifiedReceipt

Verdict = Literal["missing", "not_missing", "proved", "answered", "not_owed"]


class VerificationError(Exception):
    """An answer does not verify against genesis."""


class UnknownCommitteeError(VerificationError):
    """An answer names a committee that only further handovers can authenticate."""


class Submission(msgspec.Struct):
    body: dict[str, dict[str, object]]
    signature: Hex
    # The `OrderedSubmission` that a fragment holds. It is not sent.
    ordered_encoding: bytes


def verify_condition(condition: bool, message: str) -> None:
    if not condition:
        raise VerificationError(message)


def compute_token(obligation: Obligation, seed: Digest, commitment: bytes) -> bytes:
    return blake3(obligation.encode() + commitment, key=bytes.fromhex(seed)).digest()


def compute_response_token(terms: formats.OpenChallenge, commitment: bytes) -> bytes:
    if terms.opening is None:
        return compute_token(
            formats.ResponseId(terms.challenge), terms.seed, commitment
        )
    message = pack("<BI", 2, terms.slot) + commitment
    return blake3(message, key=bytes.fromhex(terms.seed)).digest()


def verify_details(
    obligation: Obligation, proof: formats.VerdictProof, leaf_index: int
) -> Verdict:
    """Returns the verdict that applies unless `obligation` is missing."""
    checkpoint, details = proof.certified.checkpoint, proof.details
    root = checkpoint.get_extension().details_root
    message = (
        f"checkpoint {checkpoint.index} does not prove the details of {obligation}"
    )
    if root is None or details is None:
        verify_condition(root is None and details is None, message)
        return "not_missing"
    verdict: Verdict
    if isinstance(obligation, ProofId):
        leaf, offset = (
            details.chunk.encode_slots(),
            obligation.slot % formats.CHUNK_SIZE,
        )
        is_owed = offset not in formats.decode_bitmap(details.chunk.get_unowed_bitmap())
        verdict = "proved" if is_owed else "not_owed"
        if state := details.slot_state:
            chunk = details.chunk.slots
            states_root = (chunk.states_root if chunk else None) or ""
            verify_condition(
                is_valid_path(state.state.encode(), offset, state.path, states_root),
                message,
            )
    else:
        digest = details.chunk.get_slots_digest() or ""
        leaf, verdict = details.chunk.encode_challenges(), "answered"
        verify_condition(details.slot_state is None, message)
        if slots := details.challenged_slots:
            encoded = formats.encode_slots(slots)
            verify_condition(
                hash_tagged("challenged-slots", encoded, version=2) == digest, message
            )
    verify_condition(is_valid_path(leaf, leaf_index, details.path, root), message)
    return verdict


def verify_opening(
    opening: SeededOpening, path: list[Digest], batch: OpeningBatch | None
) -> None:
    sequence = opening.terms.get_sequence()
    verify_condition(
        batch is not None
        and sequence is not None
        and sequence >= batch.first_sequence
        and is_valid_path(
            opening.encode(), sequence - batch.first_sequence, path, batch.openings_root
        ),
        f"{batch} does not hold {opening}",
    )


def verify_bls(purpose: str, key: G2Point, message: Hex, signature: Hex) -> None:
    """`purpose` is "SIG" for a vote and "POP" for a proof of possession."""
    tag = f"BLS_{purpose}_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_".encode()
    try:
        # Decompression includes the subgroup check.
        point = G1Point.from_compressed_bytes(bytes.fromhex(signature))
    except ValueError as error:
        raise VerificationError(f"signature {signature} is not in G1") from error
    hashed = G1Point.hash_to_curve(bytes.fromhex(message), tag)
    verify_condition(
        key != G2Point.identity()
        and GT.pairing_check([point, -hashed], [G2Point(), key]),
        f"invalid BLS signature {signature}",
    )


class Committee:
    """A bitmap of signers names members by position, and everything else by identifier."""

    def __init__(self, members: list[formats.Member]) -> None:
        self.digest = formats.compute_committee_digest(members)
        self.entries = {member.id: member.entry for member in members}
        self.total_stake = self.sum_stakes(self.entries)
        self.bls_keys = {}
        for identifier, entry in self.entries.items():
            key = G2Point.from_compressed_bytes(bytes.fromhex(entry.bls_public_key))
            verify_bls("POP", key, entry.bls_public_key, entry.bls_proof_of_possession)
            self.bls_keys[identifier] = key

    def sum_stakes(self, validators: Iterable[int]) -> int:
        return sum(self.entries[validator].stake for validator in validators)

    def decode_signers(self, bitmap: Hex, third_count: int, name: str) -> list[int]:
        """Verifies that the signers hold more than `third_count` thirds of stake."""
        positions, identifiers = formats.decode_bitmap(bitmap), list(self.entries)
        signers = [
            identifier
            for position, identifier in enumerate(identifiers)
            if position in positions
        ]
        verify_condition(
            len(bitmap) == (len(identifiers) + 7) // 8 * 2
            and len(signers) == len(positions)
            and 3 * self.sum_stakes(signers) > third_count * self.total_stake,
            f"signers {positions} of {name} are not a quorum of over {third_count}/3 of stake",
        )
        return signers


class Chain:
    """A network with real signatures. It knows the committees of the verified handovers."""

    def __init__(self, genesis: formats.Genesis) -> None:
        self.genesis_version = genesis.version
        self.parameters = genesis.parameters
        self.validators = genesis.validators
        self.market_public_key = genesis.market_public_key
        self.registry_digest = genesis.registry_digest
        self.chain_id = hash_tagged("genesis", genesis.encode())
        members = [formats.Member(*member) for member in enumerate(self.validators)]
        committee = Committee(members)
        self.committee_digest = committee.digest
        self._committees = {committee.digest: committee}
        # Many answers share a certificate, whose pairing dominates their cost.
        self.verify_certificate = lru_cache(4096)(self._verify_certificate)

    def get_committee(self, identity: formats.EpochIdentity | None) -> Committee:
        """A format without an identity implies the committee of genesis."""
        digest = identity.committee_digest if identity else self.committee_digest
        if digest not in self._committees:
            raise UnknownCommitteeError(f"no verified handover leads to {identity}")
        return self._committees[digest]

    def is_quorum(self, validators: Iterable[int]) -> bool:
        stake = sum(self.validators[index].stake for index in validators)
        return 3 * stake > 2 * sum(entry.stake for entry in self.validators)

    def _add_namespace(self, tag: str, message: bytes) -> bytes:
        namespace = f"proofledger/{tag}".encode() + bytes.fromhex(self.chain_id)
        return bytes([len(namespace)]) + namespace + message

    def _sign_body(
        self,
        key: SigningKey,
        message: bytes,
        variant: str,
        is_ordered_unsigned: bool = False,
        **fields: object,
    ) -> Submission:
        signature = key.sign(self._add_namespace("v1/submission", message)).signature
        suffix = formats.encode_option(None if is_ordered_unsigned else signature)
        return Submission({variant: fields}, signature.hex(), message + suffix)

    def sign_credential(self, key: SigningKey, provider: int, validator: int) -> Hex:
        """Returns the value of the header `Proofledger-Credential` for the current second."""
        credential = pack("<BIQ", 0, provider, int(time.time()))
        message = self._add_namespace(
            "v2/credential", pack("<H", validator) + credential
        )
        return (credential + key.sign(message).signature).hex()

    def sign_proof(
        self, key: SigningKey, provider: int, proof: ProofId, evidence: Evidence
    ) -> Submission:
        message = pack("<BIIII", 0, provider, proof.period, 1, proof.slot)
        return self._sign_body(
            key,
            message + evidence.encode(),
            "proofs",
            is_ordered_unsigned=evidence.scheme == "compact",
            provider=provider,
            period=proof.period,
            proofs=[{"slot": proof.slot, "evidence": evidence.build_json()}],
        )

    def sign_challenge(
        self, key: SigningKey, customer: int, slot: int, nonce: int, expiry_round: int
    ) -> Submission:
        message = pack("<BIIQQ", 1, customer, slot, nonce, expiry_round)
        return self._sign_body(
            key,
            message,
            "challenge",
            customer=customer,
            slot=slot,
            nonce=nonce,
            expiry_round=expiry_round,
        )

    def sign_challenges(
        self,
        key: SigningKey,
        customer: int,
        slots: list[int],
        first_nonce: int,
        expiry_round: int,
    ) -> Submission:
        message = pack("<BI", 5, customer) + formats.encode_slots(slots)
        return self._sign_body(
            key,
            message + pack("<QQ", first_nonce, expiry_round),
            "challenges",
            customer=customer,
            slots=slots,
            first_nonce=first_nonce,
            expiry_round=expiry_round,
        )

    def sign_extent_challenge(
        self,
        key: SigningKey,
        customer: int,
        slot: int,
        extent_index: int,
        nonce: int,
        expiry_round: int,
    ) -> Submission:
        return self._sign_body(
            key,
            pack("<BIIQQQ", 8, customer, slot, extent_index, nonce, expiry_round),
            "extent_challenge",
            customer=customer,
            slot=slot,
            extent_index=extent_index,
            nonce=nonce,
            expiry_round=expiry_round,
        )

    def sign_response(
        self, key: SigningKey, provider: int, challenge: int, evidence: Evidence
    ) -> Submission:
        message = pack("<BIQ", 2, provider, challenge) + evidence.encode()
        return self._sign_body(
            key,
            message,
            "response",
            is_ordered_unsigned=evidence.scheme != "token",
            provider=provider,
            challenge=challenge,
            evidence=evidence.build_json(),
        )

    def sign_operation(
        self, key: SigningKey, sequence: int, operation: operations.Operation
    ) -> Submission:
        message = pack("<BQ", 3, sequence) + operation.encode()
        body = operations.build_json(operation)
        return self._sign_body(
            key, message, "market", sequence=sequence, operation=body
        )

    def compute_offer_seed(self, offer: formats.Offer) -> Digest:
        value = bytes.fromhex(self.chain_id) + pack(
            "<IQ", offer.provider, offer.sequence
        )
        return hash_tagged("offer-seed", value, version=2)

    def sign_acceptance(
        self, key: SigningKey, offer: formats.Offer, period: int, evidence: Evidence
    ) -> Submission:
        slot, sequence = offer.slot, offer.sequence
        message = pack("<BIIIIQ", 4, offer.provider, period, 1, slot, sequence)
        item = {"slot": slot, "sequence": sequence, "evidence": evidence.build_json()}
        return self._sign_body(
            key,
            message + evidence.encode(),
            "acceptances",
            provider=offer.provider,
            period=period,
            acceptances=[item],
        )

    def verify_signature(
        self, public_key: Hex, tag: str, message: bytes, signature: Hex
    ) -> None:
        key = VerifyKey(bytes.fromhex(public_key))
        try:
            key.verify(self._add_namespace(tag, message), bytes.fromhex(signature))
        except (BadSignatureError, ValueError) as error:
            raise VerificationError(
                f"invalid {tag} signature {signature} of key {public_key}"
            ) from error

    def verify_certified_receipt(
        self, receipt: CertifiedReceipt, request: list[Submission]
    ) -> None:
        """Verifies that a quorum promised each submission of `request` that has a path."""
        header = receipt.header
        digest = header.compute_digest()
        committee = self.get_committee(header.identity)
        signers = committee.decode_signers(receipt.signers, 2, f"fragment {digest}")
        verify_condition(
            len(signers) == len(receipt.signatures),
            f"{len(receipt.signatures)} signatures for the signers {signers}",
        )
        for signer, signature in zip(signers, receipt.signatures):
            key = committee.entries[signer].public_key
            self.verify_signature(key, "v3/promise", bytes.fromhex(digest), signature)
        for path in receipt.submission_paths:
            verify_condition(
                path.request_index in range(len(request))
                and path.leaf_index in range(header.submission_count)
                and is_valid_path(
                    request[path.request_index].ordered_encoding,
                    path.leaf_index,
                    path.siblings,
                    header.submissions_root,
                ),
                f"fragment {digest} does not hold submission {path.request_index}",
            )

    def verify_endorsements(self, endorsed: EndorsedBatch) -> OpeningBatch:
        """Verifies that more than 1/3 of stake has signed the batch, and returns it."""
        batch = endorsed.batch
        committee = self.get_committee(batch.identity)
        signers = committee.decode_signers(endorsed.signers, 1, str(batch))
        verify_condition(
            len(signers) == len(endorsed.signatures),
            f"{len(endorsed.signatures)} signatures for the signers {signers}",
        )
        digest = bytes.fromhex(batch.compute_digest())
        for signer, signature in zip(signers, endorsed.signatures):
            key = committee.entries[signer].public_key
            self.verify_signature(key, "v5/endorsement", digest, signature)
        return batch

    def verify_receipt(self, receipt: formats.Receipt) -> set[Obligation]:
        """Returns the obligations that `receipt` protects."""
        obligations = [tagged.get_variant() for tagged in receipt.obligations]
        message = pack("<H", receipt.validator) + formats.encode_list(
            obligation.encode() for obligation in obligations
        )
        entries = self.get_committee(identity := receipt.identity).entries
        verify_condition(
            receipt.validator in entries, f"{receipt.validator} is not in {identity}"
        )
        tag, prefix = (
            ("v5/receipt", identity.encode()) if identity else ("v1/receipt", b"")
        )
        key = entries[receipt.validator].public_key
        self.verify_signature(key, tag, prefix + message, receipt.signature)
        return set(obligations)

    def _verify_certificate(
        self,
        certificate: formats.Certificate,
        identity: formats.EpochIdentity | None = None,
    ) -> None:
        """`identity` is that of the certificate's checkpoint."""
        committee = self.get_committee(identity)
        signers = committee.decode_signers(
            certificate.signers, 2, f"certificate {certificate.index}"
        )
        vote = (
            bytes.fromhex(self.chain_id)
            + pack("<Q", certificate.index)
            + bytes.fromhex(certificate.digest)
        )
        keys = (committee.bls_keys[signer] for signer in signers)
        key = sum(keys, G2Point.identity())
        verify_bls("SIG", key, hash_tagged("vote", vote), certificate.signature)

    def verify_checkpoint(self, certified: formats.CertifiedCheckpoint) -> Checkpoint:
        last = certified.checkpoint
        verify_condition(
            last.chain_id == self.chain_id, f"unexpected chain_id {last.chain_id}"
        )
        for checkpoint in last, *certified.successors:
            extension = checkpoint.get_extension()
            verify_condition(extension.is_well_formed(), f"{extension} mixes formats")
            self.get_committee(extension.identity)
        for successor in certified.successors:
            verify_condition(
                successor.previous_digest == last.compute_digest()
                and last.get_extension().next_epoch is None,
                f"checkpoint {successor.index} does not follow {last.index}",
            )
            last = successor
        certificate = certified.certificate
        verify_condition(
            (certificate.index, certificate.digest)
            == (last.index, last.compute_digest()),
            f"certificate {certificate.index} is not for checkpoint {last.index}",
        )
        self.verify_certificate(certificate, last.get_extension().identity)
        return certified.checkpoint

    def verify_statuses(self, answer: formats.CertifiedStatus) -> None:
        root = self.verify_checkpoint(answer.certified).provider_root
        for proof in answer.statuses:
            provider = proof.status.provider
            verify_condition(
                is_valid_path(proof.status.encode(), provider, proof.path, root),
                f"invalid Merkle path for the status of provider {provider}",
            )

    def verify_offers(self, answer: formats.CertifiedOffers) -> None:
        self.verify_statuses(formats.CertifiedStatus(answer.certified, [answer.proof]))
        status, offers = answer.proof.status, answer.offers
        encoded = formats.encode_list(offer.encode() for offer in offers)
        summary = formats.OfferSummary(
            len(offers),
            sum(offer.is_accepted for offer in offers),
            hash_tagged("offers", encoded, version=2),
            status.offers.pending_deposit if status.offers else 0,
        )
        verify_condition(
            status.offers == (summary if offers else None),
            f"the offers of provider {status.provider} do not match {status.offers}",
        )

    def verify_handover(self, handover: formats.Handover) -> None:
        """Also makes the next epoch's committee known."""
        closing = self.verify_checkpoint(handover.certified)
        verify_condition(
            not handover.certified.successors
            and closing.get_extension().next_epoch
            == handover.next_epoch.compute_digest(),
            f"checkpoint {closing.index} does not name epoch {handover.next_epoch.index}",
        )
        extension, successor = closing.get_extension(), handover.next_epoch
        first = formats.Incarnation(0, self.chain_id)
        closed = extension.identity.get_incarnation() if extension.identity else first
        expected = extension.restart.incarnation if extension.restart else closed
        verify_condition(
            (successor.incarnation or first) == expected
            and (extension.restart is None or expected.generation > closed.generation),
            f"epoch {successor.index} cannot have {successor.incarnation} after {closed}",
        )
        if (
            formats.compute_committee_digest(successor.validators)
            not in self._committees
        ):
            committee = Committee(successor.validators)
            self._committees[committee.digest] = committee

    def verify_slash(self, slash: formats.Slash, proof: formats.SlashProof) -> None:
        checkpoint = self.verify_checkpoint(proof.certified)
        encoded, digest = (
            formats.encode_slashes(proof.slashes),
            checkpoint.slashes_digest,
        )
        is_listed = (
            is_valid_path(encoded, proof.leaf.index, proof.leaf.path, digest)
            if proof.leaf
            else hash_tagged("slashes", encoded) == digest
        )
        verify_condition(
            is_listed and slash in proof.slashes,
            f"checkpoint {checkpoint.index} does not list {slash}",
        )

    def verify_verdict(
        self, obligation: Obligation, proof: formats.VerdictProof
    ) -> Verdict:
        checkpoint = self.verify_checkpoint(proof.certified)
        closed = checkpoint.closed_period
        slot_count = closed.slot_count if closed else 0
        if isinstance(obligation, ProofId):
            is_decided = (
                closed is not None
                and closed.period == obligation.period
                and obligation.slot < slot_count
            )
            index = obligation.slot // formats.CHUNK_SIZE
            slots = proof.chunk.slots or []
            leaf = formats.encode_slot_chunk(slots)
            is_missing = obligation.slot in slots
        else:
            start = checkpoint.closed_challenge_start
            is_decided = start <= obligation.challenge < checkpoint.closed_challenge_end
            index = len(range(0, slot_count, formats.CHUNK_SIZE))
            index += (obligation.challenge - start) // formats.CHUNK_SIZE
            misses = proof.chunk.challenges or []
            leaf = formats.encode_challenge_chunk(misses)
            is_missing = any(miss.challenge == obligation.challenge for miss in misses)
        verify_condition(
            is_decided
            and is_valid_path(leaf, index, proof.path, checkpoint.missing_root),
            f"checkpoint {checkpoint.index} does not prove a verdict for {obligation}",
        )
        verdict = verify_details(obligation, proof, index)
        return "missing" if is_missing else verdict


def read_chain(genesis_file: Path) -> Chain:
    return Chain(msgspec.json.decode(genesis_file.read_bytes(), type=formats.Genesis))
