"""What the feed of changes needs that the rows' history does not tell. See `rules.missing`."""

import msgspec

from rollcall.model.rows import VmRow

Address = tuple[str, str, str, bool]  # As `VmAddress`.


class Disappearance(msgspec.Struct, array_like=True, gc=False):
    """A time in which no host reports a VM."""

    row: VmRow  # Its last, with no attribute but `unseen`.
    since: int = 0  # 0: only the backup has it.
    at: float = 0
    addresses: list[Address] | None = None  # That it left with, once their rows may have been trimmed.


class Turn(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The end of a disappearance, by a proof or a return. Without one, an address has begun or ceased to count."""

    index: int
    at: float
    vm: str
    disappearance: Disappearance | None = None


class Missing(msgspec.Struct):
    # The open ones, oldest first.
    disappearances: dict[str, Disappearance] = msgspec.field(default_factory=dict, name="gaps")
    turns: list[Turn] = []
    premises: tuple[str, int, int] | None = None  # Of the backup. None: there is no feed.
    began: int = 0  # When those last changed. Earlier rows may have had other ids or owners.
    ended: int = 0  # When the cloud was handed back. The notes then stay as they are, for readers that are behind.
    floor: int = 0  # Disappearances and turns up to this index may have been dropped.
    seeded: int = 0  # Since this index, the backup's VMs that no host reports have disappearances too.
    due: list[str] = []  # VMs to judge, the next last.
    occasion: tuple[int, ...] = ()  # For which those were listed.
