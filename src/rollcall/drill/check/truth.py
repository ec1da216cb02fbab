"""What the data plane really held, and when: `live/` with the events played on it."""

from collections import defaultdict
from dataclasses import dataclass

from rollcall.drill.check.files import Files, Key, Record, Row, key_of
from rollcall.drill.check.fleet import NEVER, Fleet, Host, View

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
        heard = self.host.up_during(max(self.born, view.fresh(self.host)), min(self.gone, view.done))
        return heard and self.gone > 0 and not view.surely_dropped(self.host)

    def surely_held(self, view: View) -> bool:
        return self._surely_reported_last(view) and not view.may_have_dropped(self.host)

    def _surely_reported_last(self, view: View) -> bool:
        return -NEVER < view.fresh(self.host) >= self.sure and view.last_heard(self.host) < self.died

    def may_be_current(self, view: View) -> bool:
        """It was there, on a host that could be heard, within the allowed lag."""
        start = max(self.born, view.horizon - 2 * self.host.delay)
        return self.host.up_during(start, min(self.gone, view.done)) and self.gone > 0


def first_gap(lives: list[Life], start: float) -> float:
    """The first moment from `start` at which the resource may have been nowhere, and not on its way either."""
    for life in sorted(lives, key=lambda life: life.sure):
        if life.sure <= start:
            start = max(start, life.died, life.arrived)
    return start


class Truth:
    def __init__(self, files: Files, fleet: Fleet) -> None:
        self.files, self.fleet = files, fleet
        self.changed: dict[Resource, list[Life]] = {}
        self._unchanged: dict[Resource, list[Life]] = {}
        self._attached_later: dict[str, set[Key]] = defaultdict(set)
        departures = [
            self._play(event, fleet.latest(line))
            for line, event in enumerate(files.events)
            if "add" in event or "remove" in event
        ]
        for left in departures:
            self._follow_migration(left)

    def lives(self, table: str, key: Key) -> list[Life]:
        resource = table, key
        if (lives := self.changed.get(resource, self._unchanged.get(resource))) is None:
            rows = {tuple(row.values()): row for row in self.files.live[table].find(key)}.values()
            lives = self._unchanged[resource] = [Life(row, self.fleet.host(row["host"])) for row in rows]
        return lives

    def attachments(self, volume: str) -> list[Life]:
        at_first = {key_of("attachments", row) for row in self.files.live["attachments"].find((volume,), ("volume",))}
        return [
            life for key in sorted(at_first | self._attached_later[volume]) for life in self.lives("attachments", key)
        ]

    def _changing(self, table: str, row: Row) -> list[Life]:
        key = key_of(table, row)
        return self.changed.setdefault((table, key), self.lives(table, key))

    def add(self, table: str, row: Row, born: float, sure: float, provisioned: bool = False) -> None:
        lives = self._changing(table, row)
        if any(life.row == row and life.died == NEVER for life in lives):
            return
        if any(life.died == born and life.host.name == row["host"] for life in lives):
            sure = born  # One atomic change replaced a row, so the resource never left its host.
        lives.append(Life(row, self.fleet.host(row["host"]), born, sure, provisioned=provisioned))
        if table == "attachments":
            self._attached_later[row["volume"]].add(key_of(table, row))

    def remove(self, table: str, row: Row, died: float, gone: float, why: str) -> list[Life]:
        ended = [life for life in self._changing(table, row) if life.row == row and life.died == NEVER]
        for life in ended:
            life.died, life.gone, life.why = died, gone, why
        return ended

    def _play(self, event: Record, latest: float) -> list[Life]:
        def rows(verb: str) -> list[tuple[str, Row]]:
            named = [(table, row) for table, rows in event.get(verb, {}).items() for row in rows]
            return [(table, self.files.row(table, {"host": event["host"]} | row)) for table, row in named]

        at, why = event["at"], event.get("why", "")
        left = [life for table, row in rows("remove") for life in self.remove(table, row, at, latest, why)]
        for table, row in rows("add"):
            if table == "subnets":
                self.changed.setdefault((table, key_of(table, row)), [])
            else:
                self.add(table, row, at, latest)
        return left

    def _follow_migration(self, left: list[Life]) -> None:
        vms = [life for life in left if life.why == "migrated" and "power" in life.row]
        arrivals = [
            min(
                (other.sure for other in self.lives("vms", (vm.row["vm"],)) if other.died > vm.died),
                default=NEVER,
            )
            for vm in vms
        ]
        if arrivals and not self.fleet.acted("abandon", NEVER):
            for life in left:
                life.arrived = min(arrivals)
            for vm, arrival in zip(vms, arrivals, strict=True):
                vm.arrived = arrival
