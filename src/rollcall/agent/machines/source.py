"""One system that a machine's agent reads."""

from abc import ABC, abstractmethod
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field

from rollcall.model.machine import ActionFailed, Change, Queued
from rollcall.model.made_up import MADE_UP, UNNAMED_DISKS
from rollcall.model.signed import Action
from rollcall.model.tables import COLUMNS, Tables, make_row, row_fields, spread

Fields = dict[str, str]


@dataclass
class Reading:
    """All that one source sees."""

    host: str
    tables: Tables = field(default_factory=dict)
    changes: list[Change] = field(default_factory=list)
    lost_events: bool = False
    recalls_s: float = 0  # See `Scan`.
    may_tell_once: bool = False  # A failed run may use up changes, which only `recalls_s` then brings back.
    maybe_left: list[Change] = field(default_factory=list)  # Likewise.
    legacy: list[str] = field(default_factory=list)
    about_host: Fields = field(default_factory=dict)  # Goes into the machine's `hosts` row.
    rereading: int = 0  # How many things it has yet to read again since `Source.reread`.
    subnets: set[str] = field(default_factory=set)  # Those that it has a row for.
    unnamed: set[str] = field(default_factory=set)  # Why it is unsure of attachments: quoted paths, or "" for more.
    queued: list[Queued] | None = None  # See `Scan`.

    def add(self, table: str, fields: Fields) -> None:
        own = {"host": self.host} if "host" in COLUMNS[table] else {}
        self.tables.setdefault(table, []).append(make_row(table, fields | own))
        if table == "subnets":
            self.subnets.add(fields["subnet"])

    def hold(self, subnet: str, ip: str, **attributes: str) -> None:
        """Keep an address from being handed out, without saying that a port here has it."""
        self.add("ips", {"subnet": subnet, "ip": ip, "witness": "true"} | attributes)

    def say(self, attribute: str, *words: str) -> None:
        """Add to one of the lists in the machine's `hosts` row."""
        self.about_host[attribute] = " ".join(sorted({*self.about_host.get(attribute, "").split(), *words}))

    def doubt(self, table: str, why: str, paths: Collection[str] = ()) -> None:
        """The machine may hold more of this table than is reported. The first reason is the one shown."""
        self.say("unsure", table)
        self.about_host.setdefault("unsure_why", why)
        if table == "attachments":
            self.unnamed.update(paths or [""])


def unnamed_disks(readings: Iterable[Reading]) -> Fields:
    """For the machine's `hosts` row, if it would be sure of its attachments but for these paths."""
    unsure = (each for each in readings if "attachments" in each.about_host.get("unsure", "").split())
    paths = {path for each in unsure for path in each.unnamed or [""]}
    return spread(UNNAMED_DISKS, " ".join(sorted(paths))) | {MADE_UP: "disks"} if paths and all(paths) else {}


class Source(ABC):
    actions: Collection[Action] = ()  # Those that it can do to some rows at least.
    # Its kind hands actions to something else, as an earlier agent may have, even if this one is set to do none.
    # So only a reading's `queued` can say that none is left.
    may_act_late = True

    @abstractmethod
    def read(self) -> Reading:
        """Look now, and change nothing. Raises `Blind` rather than return a part."""

    def stale(self) -> bool:
        """Whether it has heard of a change since the last reading. Never blocks."""
        return False

    def reread(self) -> None:
        """Makes it read again all that it keeps from earlier readings. Never blocks."""
        return

    def add_unfinished(self, reading: Reading, free: Collection[str], held: Collection[str]) -> None:
        """Add to its last reading the doubts about what old daemons that are not `free` have left half done."""
        return

    def check_hold(self, daemons: Collection[int] | None) -> None:
        """Raises `ActionFailed` if pausing the old daemons would harm a guest in a way that no row shows.

        `daemons` are their processes, or None if a script holds some that the agent cannot find.
        """
        return

    def offers(self, action: Action, rows: Tables) -> bool:
        return False

    def expect(self, vm: str) -> None:
        """This VM has never been made, and its create may soon begin. Called from another thread than the rest."""
        return

    def act(self, action: Action, rows: Tables) -> None:
        raise ActionFailed(f"this source cannot {action}")


class Nothing(Source):
    """The machine looks for old daemons whatever its sources are."""

    may_act_late = False

    def __init__(self, host: str) -> None:
        self._host = host

    def read(self) -> Reading:
        return Reading(self._host)


def fields_of(rows: Tables, table: str) -> list[Fields]:
    return [row_fields(table, row) for row in rows.get(table, ())]


def flag(value: object) -> str:
    """An attribute that is left out when false."""
    return "true" if value else ""
