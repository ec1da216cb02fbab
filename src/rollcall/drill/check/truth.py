"""What the data plane really held, and when: `live/` with the events played on it."""

from collections import defaultdict
from dataclasses import dataclass

from rollcall.drill.check.files import Files, Key, Record, Row, key_of
from rollcall.drill.check.fleet import NEVER, Fleet, Host
from rollcall.drill.check.view import View

Resource = tuple[str, Key]


@dataclass(eq=False)
class Life:
    """One row's time on its host. It began between `born` and `sure`, and ended between `died` and `gone`."""

    row: Row
    host: Host
    born: float = -NEVER
    sure: float = -NEVER
    died: float = NEVER
    gone: float = NEVER
    why: str = ""
    arrived: float = -NEVER  # For a row that left with a migrating VM: when that VM was somewhere again.
    provisioned: bool = False
    left: float = NEVER  # When the drill saw it end.
    arrived_as: str = ""  # The ids of the migrations that brought it and took it, and where that one said it went.
    left_as: str = ""
    destination: str = ""

    @property
    def departs(self) -> bool:
        return self.why == "migrated"

    def stood(self, view: View) -> bool:
        """It was there for as long as the request lasted."""
        return self.sure <= view.sent and min(view.done, NEVER / 2) <= self.died

    def may_be_seen(self, view: View) -> bool:
        # An agent can also learn of a row that came and went while it was not looking.
        return self.born <= view.last_heard(self.host) > -NEVER

    def surely_seen(self, view: View) -> bool:
        """The store has had a report with this row."""
        settled = view.fleet.settled
        heard_first = any(start == 0 and settled < end for start, end in self.host.steady)
        at_first = view.settled and heard_first and self.sure <= 0 and settled < self.died
        return at_first or self._surely_reported_last(view)

    def may_be_held(self, view: View) -> bool:
        """The store's latest report from the host may have this row."""
        heard = self.host.may_have_told(max(self.born, view.fresh(self.host)), self.gone, by=view.done)
        return heard and self.gone > 0 and not view.surely_dropped(self.host)

    def surely_held(self, view: View) -> bool:
        return self._surely_reported_last(view) and not view.may_have_dropped(self.host)

    def _surely_reported_last(self, view: View) -> bool:
        return -NEVER < view.fresh(self.host) >= self.sure and view.last_heard(self.host) < self.died

    def may_be_current(self, view: View) -> bool:
        """It was there, on a host that could be heard, within the allowed lag."""
        start = max(self.born, view.horizon - 2 * self.host.delay)
        return self.host.may_have_told(start, self.gone, by=view.done) and self.gone > 0


def first_gap(lives: list[Life], start: float) -> float:
    """The first moment from `start` at which the resource may have been nowhere, and not on its way either."""
    for life in sorted(lives, key=lambda life: life.sure):
        if life.sure <= start:
            start = max(start, life.died, life.arrived)
    return start


def stays(lives: list[Life]) -> list[list[Life]]:
    """A VM's visits to hosts, in order. A row that is replaced in one change, as for a new power state, ends none."""
    found: list[list[Life]] = []
    for life in sorted(lives, key=lambda life: life.born):
        same = (stay for stay in found if stay[-1].host is life.host and stay[-1].died == life.born)
        if stay := next((stay for stay in same if stay[-1].why not in ("deleted", "migrated")), None):
            stay.append(life)
        else:
            found.append([life])
    return found


class Truth:
    def __init__(self, files: Files, fleet: Fleet) -> None:
        self.files, self.fleet = files, fleet
        self.changed: dict[Resource, list[Life]] = {}
        self._unchanged: dict[Resource, list[Life]] = {}
        self._attached_later: dict[str, set[Key]] = defaultdict(set)
        self._attachments: dict[str, list[Life]] = {}
        self._by_host: dict[str, dict[str, list[Life]]] = {}
        changes = [
            self._play(event, line) for line, event in enumerate(files.events) if "add" in event or "remove" in event
        ]
        for vm in {life.row["vm"] for left in changes for life in left if life.departs and "power" in life.row}:
            self._follow_migrations(vm)
        for left in changes:
            arrival = min((life.arrived for life in left if life.departs and "power" in life.row), default=-NEVER)
            for life in left:
                life.arrived = life.arrived if "power" in life.row else arrival

    def lives(self, table: str, key: Key) -> list[Life]:
        resource = table, key
        if (lives := self.changed.get(resource, self._unchanged.get(resource))) is None:
            rows = {tuple(row.values()): row for row in self.files.live[table].find(key)}.values()
            lives = self._unchanged[resource] = [Life(row, self.fleet.host(row["host"])) for row in rows]
        return lives

    def attachments(self, volume: str) -> list[Life]:
        if volume not in self._attachments:
            live = self.files.live["attachments"]
            keys = sorted(self._attached_later[volume].union(map(live.key, live.find((volume,), ("volume",)))))
            self._attachments[volume] = [life for key in keys for life in self.lives("attachments", key)]
            self._by_host[volume] = defaultdict(list)
            for life in self._attachments[volume]:
                self._by_host[volume][life.host.name].append(life)
        return self._attachments[volume]

    def attachments_on(self, volume: str, host: str) -> list[Life]:
        self.attachments(volume)
        return self._by_host[volume][self.fleet.host(host).name]

    def multiattach(self, volume: str) -> bool:
        return any(life.row["multiattach"] == "true" for life in self.lives("volumes", (volume,)))

    def _changing(self, table: str, row: Row) -> list[Life]:
        key = key_of(table, row)
        return self.changed.setdefault((table, key), self.lives(table, key))

    def add(
        self, table: str, row: Row, born: float, sure: float, provisioned: bool = False, migration: str = ""
    ) -> None:
        lives = self._changing(table, row)
        if any(life.row == row and life.died == NEVER for life in lives):
            return
        if any(life.died == born and life.host.name == row["host"] for life in lives):
            sure = born  # One atomic change replaced a row, so the resource never left its host.
        lives.append(Life(row, self.fleet.host(row["host"]), born, sure, provisioned=provisioned, arrived_as=migration))
        if table == "attachments":
            self._attached_later[row["volume"]].add(key_of(table, row))
            self._attachments.pop(row["volume"], None)

    def remove(self, table: str, row: Row, died: float, gone: float, why: str) -> list[Life]:
        ended = [life for life in self._changing(table, row) if life.row == row and life.died == NEVER]
        for life in ended:
            life.died, life.gone, life.left, life.why = died, gone, gone, why
        return ended

    def _play(self, event: Record, line: int) -> list[Life]:
        def rows(verb: str) -> list[tuple[str, Row]]:
            named = [(table, row) for table, rows in event.get(verb, {}).items() for row in rows]
            return [(table, self.files.row(table, {"host": event["host"]} | row)) for table, row in named]

        at, latest, why = event["at"], self.fleet.latest(line), event.get("why", "")
        migration = event.get("migration") or ""
        left = [life for table, row in rows("remove") for life in self.remove(table, row, at, latest, why)]
        for life in left:
            life.left, life.left_as, life.destination = (
                self.fleet.played(line),
                migration,
                event.get("destination") or "",
            )
        for table, row in rows("add"):
            if table == "subnets":
                self.changed.setdefault((table, key_of(table, row)), [])
            else:
                self.add(table, row, at, latest, migration=migration)
        return left

    def _follow_migrations(self, vm: str) -> None:
        """Each departure needs an arrival of its own. A copy that ran elsewhere from the start is none."""
        visits = stays(self.lives("vms", (vm,)))
        unused = [stay for stay in visits if stay[0].born >= 0 or stay[0].row["power"] == "migrating-in"]
        abandoned = [act.at for act in self.fleet.acts if act.args[0] == "abandon" and not act.refused]
        for departure in sorted((stay[-1] for stay in visits if stay[-1].departs), key=lambda life: life.died):
            fitting = [stay for stay in unused if stay[-1].died > departure.died and stay[-1] is not departure]
            if departure.left_as:
                named = [stay for stay in fitting if any(life.arrived_as == departure.left_as for life in stay)]
                fitting = named or [stay for stay in fitting if not stay[0].arrived_as]
            ends = [at for at in abandoned if at >= departure.died]
            departure.arrived = min([fitting[0][0].sure if fitting else NEVER, *ends])
            if fitting:
                unused.remove(fitting[0])
