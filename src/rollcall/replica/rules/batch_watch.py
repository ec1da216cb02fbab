"""What has changed on some hosts since a position in the log, and has no known cause.

A guest's own things count at once, even if they have changed back. But a starting daemon takes DHCP, firewalls and
exports down and builds them again, and holding it half way would do the harm. So those count once they have lasted.

A cause is the machine's word that a guest shut itself down, or the control plane's that a customer asked.
A request may excuse a VM's being taken apart, as a reboot does, and not what is built in its place. So a thing whose
changes had a cause is asked about once more if it stays otherwise than it was at the beginning.
"""

from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from itertools import takewhile
from typing import NamedTuple

import msgspec
import numpy as np

from rollcall.model.actions import LINK_DOWN, once_stopped
from rollcall.model.handback import MOST_MEMBERS, Question
from rollcall.model.machine import BY_ITSELF, STOPPED_BY, TRANSIENT
from rollcall.model.made_up import attribute, without_balloon
from rollcall.model.tables import COLUMNS, KEY_WIDTH, Row, row_fields
from rollcall.replica.columns.column import view
from rollcall.replica.facts import clock, news
from rollcall.replica.facts.backup import blanks
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.rules import hardware
from rollcall.replica.rules.row_changes import FIREWALL, Comparer, columns, is_overheard, only_reserves
from rollcall.replica.rules.world import World

LASTING_S = 60.0
OF_GUESTS = ("vms", "ports", "volumes", "attachments")
# A host's own row changes with every release. Its cables are no daemon's doing.
_WATCHED = [table for table in COLUMNS if table not in ("hosts", "links")]
_IDENTIFYING = KEY_WIDTH | {"ips": 3, "exports": 3}
_MAX_WORDS = 600


class Thing(NamedTuple):
    host: str
    table: str
    key: Row

    @property
    def id(self) -> str:
        return msgspec.json.encode([self.host, self.table, *self.key]).decode()


class _State(NamedTuple):
    position: int  # In the log.
    row: Row | None


@dataclass
class Change:
    """A thing's states since the last one that has a cause."""

    thing: Thing
    old: Row | None
    states: list[_State]
    words: str = ""
    lasts: bool = False  # `old` is from before the changes that had a cause, and `states` has only the outcome.

    @property
    def id(self) -> str:
        return self.thing.id + " lasts" * self.lasts

    @property
    def since(self) -> int:
        return self.states[0].position

    @property
    def new(self) -> Row | None:
        return self.states[-1].row

    def rebase(self, count: int) -> None:
        """Takes its first states for harmless."""
        if count:
            self.old, self.states = self.states[count - 1].row, self.states[count:]

    def rebase_at(self, position: int) -> None:
        """Takes those up to this position for harmless."""
        self.rebase(sum(state.position <= position for state in self.states))


class Watch:
    """It goes through each row once. A new leader's begins again from the same position, and finds the same."""

    def __init__(self, tables: Collection[str] = _WATCHED) -> None:
        self._tables = tables
        self._begin(0)

    def _begin(self, began: int) -> None:
        self._began = self._checked = began
        self._at_once: dict[Thing, Change] = {}
        self._lasting: dict[Thing, Change] = {}  # Oldest first.
        self._outcomes: dict[Thing, Change] = {}  # Of the guests' things that have changed with a cause.
        self._comparer = Comparer(began)

    def follow(self, world: World, hosts: Collection[str] | None, began: int) -> None:
        """Takes in what has been logged since the last call."""
        if began != self._began:
            self._begin(began)
        since, self._checked = self._checked, world.state.index
        for table in self._tables if world.state.fleet.changed_index > since else ():
            for thing, claims in _histories(world, table, hosts, since).items():
                states = _states(world, table, claims)
                earlier = [state for state in states if state.position <= since]
                change = self._at_once.get(thing) or self._lasting.get(thing)
                change = change or Change(thing, earlier[0].row if earlier else None, [])
                change.states += states[len(earlier) :]
                if thing in self._outcomes:
                    self._outcomes[thing].states = states[-1:]
                self._judge(world, change)

    def final(self, world: World, asked_for: Mapping[str, int]) -> list[Change]:
        """Returns the changes that no starting daemon will put back. `asked_for` says up to where each has a cause."""
        lasted = takewhile(lambda each: clock.age_s(world.state, each.since) >= LASTING_S, self._lasting.values())
        due = self._without_cause(world, [*self._at_once.values(), *lasted], asked_for)
        return [
            each for each in due if each.thing in self._at_once or clock.age_s(world.state, each.since) >= LASTING_S
        ]

    def every(self, world: World, asked_for: Mapping[str, int]) -> list[Change]:
        """Returns those too that one may yet put back."""
        return self._without_cause(world, [*self._at_once.values(), *self._lasting.values()], asked_for)

    def outcomes(
        self, world: World, hosts: Collection[str], asked_for: Mapping[str, int], age_s: float
    ) -> list[Change]:
        """Returns what requests have left otherwise on these hosts for so long, unless one was meant to."""
        found = []
        for thing, outcome in self._outcomes.items():
            if thing.host not in hosts or asked_for.get(outcome.id, 0) >= outcome.since or not _is_rebuilt(outcome):
                continue
            row = outcome.new or outcome.old or ()
            of_vms = (Thing(thing.host, "vms", (vm,)) for vm in _vms(world, thing.table, row_fields(thing.table, row)))
            vms = [self._outcomes[each] for each in of_vms if each != thing and each in self._outcomes]
            is_settled = all(clock.age_s(world.state, each.since) >= age_s for each in (outcome, *vms))
            if is_settled and all(each.old and each.new for each in vms):  # Or else it came or went with its VM.
                outcome.words = self._described(world, thing, outcome.old, outcome.new)
                found.append(outcome)
        return found

    def net(self, world: World, hosts: Collection[str], asked_for: Mapping[str, int]) -> list[Change]:
        """Returns the guests' things on these hosts that are now otherwise."""
        changes = [each for each in self._at_once.values() if each.thing.host in hosts]
        return [each for each in self._without_cause(world, changes, asked_for) if _is_otherwise(each)]

    def _without_cause(self, world: World, changes: list[Change], asked_for: Mapping[str, int]) -> list[Change]:
        for change in changes:
            if (position := asked_for.get(change.thing.id, 0)) >= change.since:
                if change.thing.table in OF_GUESTS:
                    self._outcomes.setdefault(
                        change.thing, Change(change.thing, change.old, change.states[-1:], lasts=True)
                    )
                change.rebase_at(position)
                self._lasting.pop(change.thing, None)  # What is left of it is younger.
                self._judge(world, change)
            if change.thing in self._lasting and _follows_a_guests_end(world, change):
                del self._lasting[change.thing]
        return [each for each in changes if each.thing in self._at_once or each.thing in self._lasting]

    def _judge(self, world: World, change: Change) -> None:
        """Puts it among the changes that count at once or once they have lasted, or forgets it."""
        thing, table = change.thing, change.thing.table
        others = _others(change)
        if table == "vms" and others and _shut_itself_down(change.old, others[0].row):
            change.rebase(change.states.index(others[0]) + 1)
            return self._judge(world, change)
        if position := _went_with_a_guest(world, change, others):
            change.rebase_at(position)
            return self._judge(world, change)
        shown = [*others, *change.states[-1:]]
        what = change.words = self._described(world, thing, change.old, shown[0].row) if shown else ""
        for kept, belongs in ((self._at_once, others), (self._lasting, what and not others)):
            if belongs:
                kept[thing] = change
            else:
                kept.pop(thing, None)
        return None

    def _described(self, world: World, thing: Thing, old: Row | None, new: Row | None) -> str:
        """Returns the difference with the thing's name, or nothing if it is none."""
        if thing.table == "exports" and _is_a_dark_hosts_watch(world, thing):
            return ""
        what = self._in_words(world, thing.table, old, new)
        return (
            what and f"{thing.host}: {thing.table.removesuffix('s')} {' '.join(thing.key).strip()}: {what}"[:_MAX_WORDS]
        )

    def _in_words(self, world: World, table: str, old: Row | None, new: Row | None) -> str:
        """Returns the difference, or nothing if it is none."""
        if old and new:
            return self._comparer.differing(world, table, old, new).in_words()
        return "is gone" if old else "is new" if new and not _adds_nothing(world, table, new) else ""

    def question(self, world: World, change: Change, asked_for: Mapping[str, int]) -> Question:
        """Returns the change as the control plane is asked about it."""
        (host, table, _), old = change.thing, change.old
        rows = [state.row for state in _others(change)] + [change.new]
        differing = [self._comparer.differing(world, table, old, row) for row in rows if old and row]
        rules = {address for each in differing for _, address in each.rules}
        rules = rules if len(rules) <= MOST_MEMBERS else {""}
        fields = row_fields(table, next(row for row in (*reversed(rows), old) if row))
        names = {name for each in differing for name in each.fields} | ({FIREWALL} if "" in rules else set())
        members = [] if change.lasts else sorted(rules - {""})
        # Attributes are read less often, and may trail a request that has ended.
        spent = asked_for.get(change.thing.id, 0) if change.thing in self._at_once and not change.lasts else 0
        return Question(
            id=change.id,
            index=change.states[-1].position,
            host=host,
            table=table,
            row={name: fields[name] for name in (*COLUMNS[table], STOPPED_BY) if fields.get(name)},
            vms=_vms(world, table, fields),
            change="changed" if old and all(rows) else "created" if change.new and not old else "gone",
            fields=sorted(_rebuilt(change) if change.lasts else names),
            members=members,
            unheld=tuple(each for each in members if not self._comparer.is_in_use(each)),
            words=change.words,
            since=clock.now(world.state) - clock.age_s(world.state, spent) if spent else 0,
            lasts=change.lasts,
        )


def _others(change: Change) -> list[_State]:
    """Returns the states that count at once."""
    states = change.states if change.thing.table in OF_GUESTS else ()
    return [state for state in states if columns(state.row) != columns(change.old)]


def _is_a_dark_hosts_watch(world: World, export: Thing) -> bool:
    """Returns whether it is Ceph's note that a host which is silent, or left for later, has an image open.

    That lapses and returns with the host's network. Any other export is a setting, which a daemon can change."""
    volume, host, client = export.key
    topology, warrants = world.topology, world.state.handback.warrants
    backends = {attribute(each.row, "backend") for each in world.claims.current("volumes", (volume,))}
    clients = topology.hosts_named(client) if backends == {"rbd"} else []
    return bool(clients) and all(each != host and (each in warrants or not topology.answers(each)) for each in clients)


def _adds_nothing(world: World, table: str, row: Row) -> bool:
    """Returns whether a new row only reserves an address, or opens a volume to a host whose guest has it attached."""
    if table != "exports":
        return table == "ips" and only_reserves(world, row)
    fields = row_fields(table, row)
    claims = world.claims.find("attachments", (fields["volume"],))
    return any(claim.source.host == fields["client"] and not claim.ending for claim in claims)


def _is_rebuilt(change: Change) -> bool:
    """Returns whether it is now other hardware."""
    return bool(_rebuilt(change) if change.old and change.new else change.old or change.new)


def _rebuilt(change: Change) -> list[str]:
    """Returns the fields that make it so. A VM may take on its record's name and project at any start."""
    table, old, new = change.thing.table, change.old, change.new
    if not (old and new):
        return []
    unlike = _unlike_columns(table, old, new, ("name", "project", "power") if table == "vms" else ())
    return unlike + hardware.rebuilt(table, row_fields(table, old), row_fields(table, new))


def _is_otherwise(change: Change) -> bool:
    """Returns whether it has come or gone, or differs in a column."""
    old, new = change.old, change.new
    return bool(_unlike_columns(change.thing.table, old, new) if old and new else old or new)


def _unlike_columns(table: str, old: Row, new: Row, ignored: Collection[str] = ()) -> list[str]:
    """Returns those that differ, but for any that the host could not see then or cannot now."""
    unseen = {*ignored, *blanks.lacking(table, old), *blanks.lacking(table, new)}
    sides = zip((*COLUMNS[table], LINK_DOWN), columns(old) or (), columns(new) or (), strict=True)
    return [name for name, before, after in sides if before != after and name not in unseen]


def _shut_itself_down(old: Row | None, new: Row | None) -> bool:
    if not (old and new and attribute(new, STOPPED_BY) == BY_ITSELF):
        return False
    return once_stopped({"vms": [old]})["vms"][0][:-1] == new[:-1]


def _vms(world: World, table: str, fields: Mapping[str, str]) -> list[str]:
    """Returns the VMs that have the thing, or have had it."""
    if table in ("volumes", "exports"):
        found: Iterable[str] = (claim.row.vm for claim in world.claims.find("attachments", (fields["volume"],)))
    elif table == "ips" and fields["port"]:
        found = (claim.row.vm for claim in world.claims.find("ports", (fields["port"],)))
    else:
        found = [fields.get("vm", "")]
    return sorted(set(found) - {""})


def _went_with_a_guest(world: World, change: Change, others: list[_State]) -> int:
    """Returns where in the log it left with a transient guest that shut itself down, unless it had changed before."""
    gone = next((state for state in change.states if not state.row), None)
    if not (change.old and gone) or (others and others[0].position < gone.position):
        return 0
    host, table, _ = change.thing
    for vm in _vms(world, table, row_fields(table, change.old)):
        for claim in world.claims.find("vms", (vm,)):
            is_then = claim.ending and (claim.source.host, claim.ending.log_index) == (host, gone.position)
            if is_then and attribute(claim.row, TRANSIENT) and attribute(claim.row, STOPPED_BY) == BY_ITSELF:
                return gone.position
    return 0


def _follows_a_guests_end(world: World, change: Change) -> bool:
    """Returns whether it is only that a machine shows less of a guest that has shut itself down."""
    table, old = change.thing.table, change.old
    if not (old and (table in ("vms", "ports", "attachments") or (not change.new and _goes_with_a_guest(table, old)))):
        return False
    histories = (world.claims.find("vms", (vm,)) for vm in _vms(world, table, row_fields(table, old)))
    last = (claims[-1].row for claims in histories if claims)
    return any(row.power == "stopped" and attribute(row, STOPPED_BY) == BY_ITSELF for row in last)


def _goes_with_a_guest(table: str, row: Row) -> bool:
    return table == "exports" or (table == "ips" and attribute(row, "seen") == "flows")


def _histories(world: World, table: str, hosts: Collection[str] | None, since: int) -> dict[Thing, list[Claim]]:
    """Returns the rows that have come or ended, oldest first."""
    claims, found = world.claims, dict[Thing, list[Claim]]()
    rows = news.changed_since(world, table, since)
    if hosts is not None and len(rows):
        ids = [source.id for host in hosts for source in world.topology.sources.get(host, ())]
        rows = rows[np.isin(view(claims.source[table])[rows], ids)]
    for claim in claims.at(table, np.unique(rows).tolist()):
        if table == "vms":  # A balloon may move at any time.
            claim = claim._replace(row=without_balloon(claim.row))
        if not (table == "ips" and is_overheard(claim.row)):
            found.setdefault(Thing(claim.source.host, table, claim.row[: _IDENTIFYING[table]]), []).append(claim)
    return found


def _states(world: World, table: str, claims: list[Claim]) -> list[_State]:
    """Returns them in the log's order. The last is what the host has now."""
    found = []
    for claim in claims:
        found.append(_State(world.claims.provenance(table, claim).log_index, claim.row))
        if claim.ending and claim.ending.why != "changed":
            found.append(_State(claim.ending.log_index, None))
    found.sort(key=lambda state: state.position)
    now = next((claim.row for claim in claims if not claim.ending), None)
    last = max([found[-1].position, *(claim.ending.log_index for claim in claims if claim.ending)])
    return found + [_State(last, now)] * (found[-1].row != now)
