"""Queries, challenges, retrieval and offline verification for a proofledger network.

No result depends on the honesty of a single validator. Results are the JSON documents of the HTTP API, as
dictionaries whose types are in `proofledger.documents`.
"""

from proofledger._native import (
    Client,
    Retriever,
    compute_commitment,
    compute_deposit_reference,
    create_key_file,
    read_public_key,
    verify_files,
)
from proofledger.errors import (
    IncompleteError,
    NotFoundError,
    ProofledgerError,
    RejectedError,
    UnavailableError,
    UnknownResultError,
    VerificationError,
)

__all__ = [
    "Client",
    "IncompleteError",
    "NotFoundError",
    "ProofledgerError",
    "RejectedError",
    "Retriever",
    "UnavailableError",
    "UnknownResultError",
    "VerificationError",
    "compute_commitment",
    "compute_deposit_reference",
    "create_key_file",
    "read_public_key",
    "verify_files",
]
