"""Where a reported row came from, and how it ended."""

import msgspec


class Provenance(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The report that brought a row."""

    source: int
    session: int
    sequence: int
    generation: int
    term: int
    log_index: int
    at: float
    after: int = 0  # The last call that its source had answered.
    first: bool = True  # Of all its source's sessions.


class Ending(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """How a row stopped being current."""

    log_index: int
    why: str  # A cause from the machine, or: changed (its source has a newer row for the key), retired.
    after: int  # It left after the call with this index.
    at: float
    proven: int = 0  # The last call by then that every hypervisor had answered.
    held: int = 0  # When its last hold ended, if no host claimed it then.
    landed: int = 0  # The source that told of the arrival of the very migration by which it left.
    migration: str | None = None  # That migration's id, or empty, if its agent held it.
    destination: str = ""  # The hypervisor that it was bound for, if its source has a `gap_s`.
    unbounded: bool = False  # Nobody had said how long a flight from its source can last.
