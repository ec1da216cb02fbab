"""Expected failures. Each has a stable code for scripts and a sentence for people."""

from collections.abc import Sequence


class RollcallError(Exception):
    code = "error"

    def __init__(self, message: str, *, code: str = "", evidence: Sequence[str] = (), next_step: str = "") -> None:
        super().__init__(message)
        self.message = message
        self.code = code or self.code
        self.evidence = list(evidence)
        self.next_step = next_step


class BadInput(RollcallError):
    """A file, report or request is malformed or too large."""

    code = "bad-input"


class UnknownFormat(RollcallError):
    """A later release stored this. Starting again cannot help."""

    code = "unknown-format"


class Refused(RollcallError):
    """The request is well formed, but the evidence does not allow it. Nothing was changed."""

    code = "refused"


class Forbidden(RollcallError):
    """The caller's certificate or signature does not allow this."""

    code = "forbidden"


class Unavailable(RollcallError):
    """No quorum, no replica in reach, or too much load. Asking again is safe."""

    code = "unavailable"
    retry_after_s = 0.5


class QueueFull(Unavailable):
    """An agent that the request needs has work enough. It had no effect, and any replica would say the same."""

    code = "queue-full"


class Revoked(Forbidden):
    code = "revoked"

    @classmethod
    def certificate(cls, serial: str) -> "Revoked":
        return cls(f"certificate {serial} is revoked", next_step="Get a new one with `rollcall enroll client`.")
