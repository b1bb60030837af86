"""The exceptions of the package. An invalid argument raises `ValueError`, and an unreadable file `OSError`."""


class ProofledgerError(Exception):
    """The base of the other exceptions."""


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

    def __str__(self) -> str:
        return str(self.args[0])


class UnknownResultError(ProofledgerError):
    """The submission may still take effect. The message says how to find out."""


class VerificationError(ProofledgerError):
    """A file is not authentic, or the files certify conflicting histories, or they do not prove all that they state."""
