from collections.abc import Sequence
from datetime import timedelta
from typing import Any, Literal, Self, final

from _typeshed import StrPath

from proofledger import documents
from proofledger.results import FileCommitment, MarketStatus, RetrievalReport

__all__ = [
    "Client",
    "Retriever",
    "compute_commitment",
    "compute_deposit_reference",
    "create_key_file",
    "read_public_key",
    "verify_files",
]

@final
class Client:
    """A connection to the validators of the network that the file `genesis` describes.

    Methods block without holding the interpreter's lock, so threads can share one client. A forked process needs its
    own. `root_certificate` is an additional PEM file for validators with `https` URLs. It defaults to the
    environment variable `PROOFLEDGER_ROOT_CERTIFICATE`.

    An answer is either verified against a certificate, or given by more than 1/3 of stake. It includes everything that
    was committed or certified before the call. Otherwise the method raises `UnavailableError`.
    """

    def __new__(cls, genesis: StrPath, *, root_certificate: StrPath | None = None) -> Self: ...
    def get_latest_checkpoint(self) -> documents.Checkpoint | None:
        """Returns the newest certified checkpoint, or `None` before the first one."""

    def get_provider(self, provider: int) -> documents.ProviderAccount: ...
    def get_customer(self, customer: int) -> documents.CustomerAccount: ...
    def get_challenge(self, challenge: int) -> documents.ChallengeInfo:
        """Returns an open or recently closed challenge."""

    def get_slot(self, slot: int) -> documents.SlotInfo: ...
    def get_slots(self, slots: Sequence[int]) -> list[documents.SlotInfo]:
        """Is faster than `get_slot` in a loop, because it waits only once for the validators to be current."""

    def list_slashes(self, *, start: int = 0, limit: int = 10_000, generation: int = 0) -> list[documents.Slash]:
        """Returns the certified slashes from sequence number `start` on. Fewer than `limit` means the log has ended.

        A recovery can use sequence numbers again. If one after `generation` may have replaced an entry before `start`,
        the `ValueError` says how to resume.
        """

    def list_events(self, *, start: int = 0, limit: int = 10_000, generation: int = 0) -> list[documents.Event]:
        """Is `list_slashes` for the log of operations, slot changes and payments."""

    def file_challenge(self, slot: int, *, customer: int, key: StrPath) -> int:
        """Challenges `slot` with the customer's `key` file, and returns the identifier of the committed challenge."""

    def get_proof_verdict(
        self, slot: int, period: int, *, wait: bool = False, evidence_file: StrPath | None = None
    ) -> documents.Verdict:
        """Returns the certified verdict, and writes the `evidence_file` that `verify_files` checks.

        Before the verdict is certified, it blocks if `wait` is true, and raises `NotFoundError` otherwise.
        """

    def get_challenge_verdict(
        self, challenge: int, *, wait: bool = False, evidence_file: StrPath | None = None
    ) -> documents.Verdict:
        """Is `get_proof_verdict` for the response to `challenge`.

        A recovery can drop a challenge, and give its identifier to another. If that has happened since this client
        filed it, or during the wait, the method raises `NotFoundError`.
        """

    def get_market_status(self) -> MarketStatus: ...
    def apply_market_operation(self, operation: documents.MarketOperation, *, key: StrPath) -> int:
        """Signs `operation` with the market's `key` file, applies it once, and returns its sequence number."""

@final
class Retriever:
    """Downloads the files of `customer`, whose key file is `key`. Threads can share one.

    With `escalate`, each extent that the provider does not deliver becomes a challenge. A provider that delivers
    nothing for `timeout`, by default 30 s, withholds the rest. `url` replaces the one that the provider has published.
    """

    def __new__(
        cls,
        client: Client,
        *,
        customer: int,
        key: StrPath,
        escalate: bool = False,
        timeout: timedelta | None = None,
        url: str | None = None,
    ) -> Self: ...
    def retrieve_file(
        self,
        slot: int,
        output: StrPath,
        *,
        mask_key: str,
        content: documents.SlotContent | None = None,
        offset: int = 0,
        length: int | None = None,
        overwrite: bool = False,
    ) -> RetrievalReport:
        """Stores the verified bytes of `slot` at `output`, which appears only when it is complete.

        `content` is the one from your own `compute_commitment`, never one from the network. A byte range needs it.
        It raises `IncompleteError` if bytes are missing, and `ValueError` if the slot has another `content`.
        """

def compute_commitment(
    path: StrPath,
    *,
    proof_scheme: documents.ProofScheme | None = None,
    commitment_kind: Literal["tuple", "keyed"] | None = None,
) -> FileCommitment:
    """Reads the file at `path`. The defaults are `compact` and `keyed`, as for `proofledger commitment`."""

def compute_deposit_reference(text: str) -> str:
    """Returns the `reference` of a `deposit` for the payment that `text` identifies, as `market add-collateral` does.

    It raises `ValueError` for a text that the command refuses.
    """

def create_key_file(path: StrPath) -> str:
    """Writes a new secret key that only its owner can read, and returns the public key. It never overwrites a file."""

def read_public_key(path: StrPath) -> str:
    """Returns the public key of the secret key file at `path`."""

def verify_files(
    genesis: StrPath,
    paths: Sequence[StrPath],
    *,
    commitment: str | None = None,
    size_bytes: int | None = None,
    strict: bool = True,
) -> list[dict[str, Any]]:
    """Checks evidence files offline, and returns the findings of `proofledger verify --json`.

    It raises `VerificationError` wherever that command, with the same options, exits with a code other than 0, and for
    a network with simulated signatures. `commitment` needs `size_bytes`, and `strict=False` is `--lenient`.
    """
