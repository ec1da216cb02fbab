"""What the API answers."""

from typing import Literal

import msgspec

from rollcall_v04.model.errors import RollcallError

State = Literal["live", "unknown", "absent", "reserved"]
HostStatus = Literal["silent", "blind", "declined", "clone", "connected", "reported", "covered", "retired"]


class View(msgspec.Struct, kw_only=True):
    pass


class Problem(View, kw_only=True):
    """The body of every error, and the reason for a refusal."""

    code: str
    message: str
    evidence: list[str] = []
    next_step: str = ""

    @classmethod
    def of(cls, error: RollcallError) -> "Problem":
        return cls(code=error.code, message=error.message, evidence=error.evidence, next_step=error.next_step)


class Provisioned(View, kw_only=True):
    vm: str
    outcome: Literal["created", "refused", "uncertain"]
    host: str = ""
    port: str = ""
    ip: str = ""
    proof: str = ""  # Why the address was free: roll-call, registrar, sealed or attested.
    problem: Problem | None = None


class Progress(View, kw_only=True):
    """Of an applied plan. After the first failure no step is sent, and it ends when none is under way."""

    plan: str
    state: Literal["running", "done", "failed"]
    done: int
    steps: int
    problem: Problem | None = None


class Decided(View, kw_only=True):
    index: int
    summary: str
    count: int = 0


class AuditRecord(View, kw_only=True):
    index: int
    at: float
    kind: Literal["decision", "provision", "refused-command", "turned-away"]
    who: str
    what: str
    why: str = ""
    count: int = 1
