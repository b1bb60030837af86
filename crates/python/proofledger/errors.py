"""The exceptions of the package. An invalid argument raises `ValueError`, and an unreadable file `OSError`."""


class ProofledgerError(Exception):
    """The base of the other exceptions."""

    def __str__(self) -> str:
        return str(self.args[0])


class NotFoundError(ProofledgerError):
    """The object does not exist, or its verdict is not certified yet."""


class UnavailableError(ProofledgerError):
    """Too few validators give a valid and current answer. A query can be repeated."""


class RejectedError(ProofledgerError):
    """The submission has not taken effect and never will, so a new one does not repeat it."""

    def __init__(self, message: str, reason: str) -> None:
        super().__init__(message, reason)
        self.reason = reason
        """The rejection's code in the HTTP API, such as `quota_exceeded`."""


class IncompleteError(ProofledgerError):
    """The provider has not delivered some bytes. The verified ones are kept, so the same call resumes."""

    def __init__(self, message: str, missing_ranges: list[tuple[int, int]], missed_challenges: list[int]) -> None:
        super().__init__(message, missing_ranges, missed_challenges)
        self.missing_ranges = missing_ranges
        """The start and the exclusive end of each, as offsets in the slot's file."""
        self.missed_challenges = missed_challenges
        """The challenges whose certified verdict is `missing`."""


class UnknownResultError(ProofledgerError):
    """The submission may still take effect. The message says how to find out."""


class VerificationError(ProofledgerError):
    """A file is not authentic, or the files certify conflicting histories, or they do not prove all that they state."""
