"""What is stored of the backup besides its rows."""

import msgspec


class Next(msgspec.Struct):
    """A standby's next backup. The present one stays until this is whole, since its sender may be lost at any time."""

    id: str
    parts: int
    taken_at: float
    cut: int  # See `facts.standby`.
    is_a_dump: bool
    blocks: dict[int, bytes] = {}
    is_checked: bool = False  # Against `only_records`, once it is whole.
    lacks: list[str] = []  # Why it has then not been taken.
    may_be_a_copy: bool = False  # It is the last one with a later date, and lacks a VM that is reported.
    has_disabled: bool = False  # Its hosts have that column.

    @property
    def missing(self) -> list[int]:
        return [number for number in range(self.parts) if number not in self.blocks]


class BackupState(msgspec.Struct):
    id: str = ""
    trusted: str = ""  # The id of one that the operator vouches for, however foreign it seems.
    read_as: str = ""  # Its name while it was being read.
    parts: int = 0
    missing: set[int] = set()  # The parts still to come.
    index: int = 0  # Of the entry that named it.
    meets_made_up_ids: bool = False  # Whether any agent has reported one. See `joins`.
    unrenamed: set[int] = set()  # Sources whose rows may still go by the joins before. See `renaming`.
    renamed: int = 0  # When any last were renamed.
    matches: dict[str, dict[str, str]] = {}  # The operator's, by column and made-up id. "": it is not in the backup.
    taken_at: float = 0.0  # In Unix time, if a standby took it.
    is_a_dump: bool = False  # Likewise.
    may_be_a_copy: bool = False  # Likewise.
    next: Next | None = None
    may_be_older: bool = False  # Than the one before, which had a reported VM that it lacks.
    former_owners: dict[str, list[str]] = {}  # By volume. See `former_owners`.
    former_projects: dict[str, str] = {}  # Likewise.
    stored_as: list[tuple[str, str]] = []  # Its volumes, each with a node's id for it. See `stored_volumes`.

    @property
    def is_in(self) -> bool:
        """Returns whether the backup is whole, and the agents' rows go by its ids."""
        return not (self.missing or self.unrenamed)
