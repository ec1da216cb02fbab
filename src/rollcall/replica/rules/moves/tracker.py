"""The VMs that traces keep from being absent, kept up to date for `status`, which is polled.

It searches every VM once, a stretch at a time. After that it looks only at those that new or ended rows belong to.
"""

from collections import Counter
from collections.abc import Callable, Iterator, Set
from functools import cache, partial
from itertools import islice, takewhile
from weakref import WeakKeyDictionary, proxy

from rollcall.model.rows import ExportRow
from rollcall.model.tables import COLUMNS
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.reported import BINDING
from rollcall.replica.rules.moves import latecomers, suspects, traces, unheard
from rollcall.replica.rules.moves.departures import Leaving
from rollcall.replica.rules.world import World

_STRETCH = 16_384  # VMs searched in one step.
_AT_ONCE = 32  # Rows followed, or VMs judged, in one step.
_VMS_PER_ROW = 300  # So many are searched in the time that it takes to follow one row.


class Tracker:
    def __init__(self, world: World) -> None:
        self._world: World = proxy(world)
        self._grounds: object = None
        self._start()

    def _start(self) -> None:
        world = self._world
        self.vms: set[str] = set()
        self.plain: set[str] = set()  # Those of `vms` whose ports and attachments only the backup names.
        self.awaiting: set[str] = set()  # Those that nobody saw deleted, and whose trace holders have yet to answer.
        self.subnets = Counter[str]()  # Where an address of any of these, or of a VM in flight, is on no host.
        self._holders: dict[str, tuple[int, set[str]]] = {}  # The last call that each answered, and who waits for it.
        self._subnets_of: dict[str, set[str]] = {}
        self._seen, self._flying = self._counts(), set[str]()
        self._index = -1
        self._exports: Callable[[str, Leaving], list[Claim]] | None = None
        self._news: list[tuple[str, int]] = []
        self._due: set[str] = set()
        self._unbound: set[str] = set()  # Those of `vms` that a roll call may clear.
        self._searched = traces.searched_until(world)
        ended = takewhile(
            lambda each: each[1].log_index > self._searched, reversed(world.claims.notes.endings["ips"].items())
        )
        self._news += [("ips", number) for number, _ in ended if world.claims.role[number] == BINDING]
        self._following = len(self._news)  # Those do not count as new rows.
        self._due.update(suspects.vanished_lately(world) | unheard.vms(world) if world.state.reports_count else ())
        sides = (suspects.among_unreported, world.backup.columns), (suspects.among_departed, world.claims.columns)
        self._searches: list[tuple[Callable[[World, slice], suspects.Suspects], slice]] = [
            (search, slice(first, first + _STRETCH))
            for search, side in sides
            for first in range(0, len(side.keys["vms"]) * world.state.reports_count, _STRETCH)
        ]

    def with_addresses_in(self, subnets: Set[str]) -> list[str]:
        return [vm for vm, own in self._subnets_of.items() if vm in self.vms and not subnets.isdisjoint(own)]

    def _counts(self) -> dict[str, tuple[int, int]]:
        claims = self._world.claims
        return {table: (claims.length(table), len(claims.notes.endings[table])) for table in COLUMNS}

    def _present_grounds(self) -> object:
        """All else that the rule reads. Any change of it may concern any VM."""
        world, state, everyone = self._world, self._world.state, self._world.cover.everyone()
        rows = world.claims.numbering, world.claims.notes.sweeps, state.backup.index, state.reports_count
        decided = state.audit.decisions[-1].index if state.audit.decisions else 0
        return (
            rows,
            decided,
            len(world.topology.hosts),
            len(world.claims.names.groups),
            everyone.unheard,
            everyone.attested,
        )

    def step(self) -> bool:
        """Does a few milliseconds of work, and returns False once none is left.

        Entries may be applied between steps.
        """
        self._take_news()
        world = self._world
        if self._searches:
            search, stretch = self._searches.pop()
            plain, others = search(world, stretch)
            self.plain.update(plain)
            self.vms.update(plain)
            self._due.update(others)
            for vm, subnets in plain.items():
                self._place(vm, subnets)
        elif self._news:
            for table, number in (self._news.pop() for _ in self._news[:_AT_ONCE]):
                self._due.update(vm for claim in world.claims.at(table, [number]) for vm in self._users(table, claim))
        elif self._due:
            for vm in (self._due.pop() for _ in range(min(_AT_ONCE, len(self._due)))):
                self._judge(vm)
        else:
            return False
        return True

    def _take_news(self) -> None:
        world, counts, grounds = self._world, self._counts(), self._present_grounds()
        rows = sum(sum(counts[table]) - sum(self._seen[table]) for table in COLUMNS)
        self._following = min(self._following, len(self._news))
        rows += len(self._news) - self._following
        many = rows > max(200, counts["vms"][0] // _VMS_PER_ROW)
        news = [] if many or grounds != self._grounds else list(self._rows_since(counts))
        searched = traces.searched_until(world)
        if many or grounds != self._grounds or searched < self._searched or any(self._recasts(*each) for each in news):
            self._grounds = grounds
            self._start()
        else:
            self._news += news
            self._seen = counts
        if searched != self._searched:
            self._due.update(self._unbound)
            self._unbound, self._searched = set(), searched
        if self._index != world.state.index:
            self._exports = cache(partial(_one_export, world, cache(partial(traces.unexplained_exports, world))))
            flying = {vm for (vm,) in world.troubles.flying["vms"]}
            self._due.update(flying ^ self._flying)
            for host in [host for host, (call, _) in self._holders.items() if traces.last_call(world, host) != call]:
                self._due.update(self._holders.pop(host)[1])
            self._flying, self._index = flying, world.state.index

    def _rows_since(self, counts: dict[str, tuple[int, int]]) -> Iterator[tuple[str, int]]:
        for table, (rows, endings) in counts.items():
            seen_rows, seen_endings = self._seen[table]
            ended = islice(reversed(self._world.claims.notes.endings[table]), endings - seen_endings)
            yield from ((table, number) for number in {*range(seen_rows, rows), *ended})

    def _recasts(self, table: str, number: int) -> bool:
        """Whether the row may change what a host is, or whose rows are bindings."""
        if table != "subnets":
            return table == "hosts"
        return any(claim.row[4] == claim.source.host for claim in self._world.claims.at(table, [number]))

    def _users(self, table: str, claim: Claim) -> list[str]:
        world, row = self._world, claim.row
        if table in ("vms", "ports"):
            return [row.vm] if table == "vms" else [*traces.owners(world, row.port)]
        if table not in ("ips", "volumes", "attachments", "exports"):
            return []
        if table != "ips":  # The backup may have an attachment under any of its volume's ids.
            listed = (each for id in world.claims.names.all(row[0]) for each in world.backup.find("attachments", (id,)))
            return [each.vm for each in (*(claim.row for claim in world.claims.find("attachments", row[:1])), *listed)]
        rows = [each.row for each in world.claims.find("ips", row[:2])] + world.backup.find("ips", row[:2])
        return [vm for port in {each.port for each in rows} for vm in traces.owners(world, port)]

    def _judge(self, vm: str) -> None:
        world = self._world
        self.plain.discard(vm)
        found = traces.of(world, vm, self._exports) if world.state.reports_count else []
        (self.vms.add if found else self.vms.discard)(vm)
        hosts = traces.holders_to_ask(world, vm) if world.state.reports_count else ()
        (self.awaiting.add if hosts else self.awaiting.discard)(vm)
        for host in hosts:
            self._holders.setdefault(host, (traces.last_call(world, host), set()))[1].add(vm)
        wanted = found or hosts or (world.state.reports_count and traces.is_flying(world, vm))
        addresses = traces.belongings(world, vm)["ips"] if wanted else ()
        if any(trace.ending for trace in found):
            self._unbound.add(vm)
        current = ((key[0], world.claims.current("ips", key)) for key in addresses)
        self._place(vm, {subnet for subnet, rows in current if all(claim.role != "claim" for claim in rows)})

    def _place(self, vm: str, subnets: set[str]) -> None:
        for subnet in self._subnets_of.pop(vm, ()):
            self.subnets[subnet] -= 1
            if not self.subnets[subnet]:
                del self.subnets[subnet]
        if subnets:
            self._subnets_of[vm] = subnets
            self.subnets.update(subnets)


def _one_export(
    world: World, unused: Callable[[str], list[Claim]], volume: str, left: Leaving
) -> list[Claim[ExportRow]]:
    """Of `traces.exports_for`. One is enough."""

    def first(exports: list[Claim[ExportRow]]) -> list[Claim[ExportRow]]:
        return list(islice((export for export in exports if not traces.is_made_later(world, export, left)), 1))

    return first(unused(volume)) or first(latecomers.exports(world, volume, left))


_trackers: WeakKeyDictionary[World, Tracker] = WeakKeyDictionary()


def of(world: World) -> Tracker:
    if world not in _trackers:
        _trackers[world] = Tracker(world)
    return _trackers[world]


def up_to_date(world: World) -> Tracker:
    tracker = of(world)
    while tracker.step():
        pass
    return tracker
