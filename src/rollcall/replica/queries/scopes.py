"""Scopes: where provisioning works (open), and where everyone has answered and nothing is unknown (complete)."""

from collections.abc import Callable, Iterable, Iterator
from functools import cached_property
from itertools import chain

from rollcall.model.tables import KINDS
from rollcall.model.views import ScopeView
from rollcall.replica.facts.fleet.catalogue import Subnet
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.rules.addresses.spaces import Sample
from rollcall.replica.rules.conflicts.troubles import Name, Place, Trouble, places
from rollcall.replica.rules.cover.cables import UNLISTED
from rollcall.replica.rules.cover.cover import Windows
from rollcall.replica.rules.grants import checks
from rollcall.replica.rules.moves import tracker
from rollcall.replica.rules.verdicts import unsure, verdicts
from rollcall.replica.rules.world import World

UNSURE_GUEST = "a VM may have more ports or attachments than are reported"
ONLY_A_FOLDER = "a VM has a folder on shared storage, but no domain"
UNPROVEN_SERIAL = "a disk's serial is no known volume's id, so it could be any volume"
LOOKALIKE = "a VM or a port of the backup may be reported under another id"
UNFOLLOWED = "the store is still looking for what vanished VMs have left behind: ask again"
UNSEALED = "a guest may use an address that nothing names, and no operator has sealed its subnet"
LOST_BINDING = "its registrar has rebooted without a binding that a VM may still await"
BRIEF_STEPS = 100  # Of the tracker, at a few milliseconds each.


def troubles(world: World) -> Iterator[tuple[Name, Trouble]]:
    halves = verdicts.halves_count(world)
    for table, found in world.troubles.found.items():
        for key, trouble in found.each():
            if halves or trouble.reason != "half-moving":
                yield (table, key), trouble


def tainted_by(world: World, name: Name, trouble: Trouble) -> list[str]:
    return [scope_of(world, place) for place in places(*name, trouble)]


def scope_of(world: World, place: Place) -> str:
    kind, name = place
    if isinstance(name, int):
        name = world.state.fleet.sources[name].host
    return f"{kind}:{world.topology.hosts[name].rack if kind == 'rack' else name}"


def awaiting_seal(world: World) -> Iterator[Subnet]:
    topology = world.topology
    subnets = filter(None, map(topology.subnet, topology.subnet_names() if topology.unfiltered.by_owner else ()))
    return (subnet for subnet in subnets if verdicts.awaits_seal(world, subnet))


class Scopes:
    """Valid until the next entry is applied."""

    def __init__(
        self, world: World, names: int = 10, *, hasty: bool = False, brief: bool = False, to_blame: bool = False
    ) -> None:
        """If `hasty`, it judges no key, and no scope is complete while any is yet to be judged. If `brief`, it follows
        only so many traces, and none that rests on them is complete while more are left. If `to_blame`, a
        scope that only a hand-back blocks counts as open."""
        self._to_blame = to_blame
        self._brief, self.gave_up = brief, False
        self._world, self._names, self._hasty = world, names, hasty
        self._closed = verdicts.why_not_counting(world) if checks.open_for_business(world) else ""
        if not self._closed and checks.foreign_backup(world):
            self._closed = "the backup seems to be of another cloud"
        if not (self._closed or world.state.operator.sealed) and world.cover.in_storm():
            self._closed = "the agents are still reporting"
        self._tainted: set[str] | None = None
        self._traced: tracker.Tracker | None = None
        self._open_racks: dict[str, bool] = {}
        self._unsure_racks: dict[str, set[str]] = {}
        self._hidden_subnets: set[str] | None = None
        self._stray_racks: set[str] | None = None
        self._silent: dict[tuple[int, int], tuple[Windows, list[str]]] = {}
        self._terse = False
        self._token = object()  # Its samples are its own, since it may be hasty or brief.

    def all(self) -> list[ScopeView]:
        return [self.get(name) for name in self.names()]

    def names(self) -> list[str]:
        topology = self._world.topology
        names = [f"rack:{rack}" for rack in sorted({*topology.racks, *topology.empty_racks()}) if rack]
        names += [f"subnet:{name}" for name in topology.subnet_names()]
        names += sorted(f"storage:{name}" for name in self._world.cover.roll().of_kind("storage"))
        return ["cloud", *names]

    def states(self) -> Iterator[str]:
        """Of `all`. It takes half the time not to say why."""
        self._terse = True
        return (self.get(name).state for name in self.names())

    def get(self, scope: str) -> ScopeView:
        kind, _, name = scope.partition(":")
        topology = self._world.topology
        if self._closed:
            return ScopeView(scope=scope, state="blocked", because=self._closed)
        if scope == "cloud":
            return self._cloud()
        if kind == "rack" and name in topology.racks:
            return self._rack(scope, name)
        if kind == "subnet" and (subnet := topology.subnet(name)):
            return self._subnet(scope, subnet)
        if kind == "storage" and name in topology.hosts and topology.hosts[name].kind == "storage":
            windows = self._world.cover.host(name)
            return self._view(scope, windows, lambda: "" if self._ready(name) else "it takes no commands")
        return ScopeView(scope=scope, state="blocked", because="no agent or record is known for it")

    def _cannot_tell(self) -> bool:
        return self._hasty and not self._world.judge(0)

    def _is_tainted(self, scope: str) -> bool:
        if self._cannot_tell():
            return True
        if self._tainted is None:
            world, (always, halves) = self._world, self._world.troubles.spread
            found = chain(always, halves if verdicts.halves_count(world) else ())
            self._tainted = {scope_of(world, place) for place in found}
            for sources in world.troubles.shared_addresses.values():  # One silent holder makes it unknown for all.
                if not all(world.state.fleet.sources[source].reachable for source in sources):
                    self._tainted.update(scope_of(world, ("rack", source)) for source in sources)
        return scope in self._tainted

    def _is_traced(self, scope: str) -> bool:
        kind, _, name = scope.partition(":")
        if kind not in ("cloud", "subnet"):
            return False
        if self._brief and not (self._traced or self.gave_up):
            self.gave_up = all(tracker.of(self._world).step() for _ in range(BRIEF_STEPS))
        if self.gave_up:
            return True
        self._traced = self._traced or tracker.up_to_date(self._world)
        return name in self._traced.subnets if name else bool(self._traced.vms)

    def _view(self, scope: str, windows: Windows, why_blocked: Callable[[], str], doubt: str = "") -> ScopeView:
        if silent := self._waiting_for(windows):
            doubt = self._why_waiting(windows)
        elif not windows.answered():
            doubt = "a roll call is under way"
        elif not doubt and self._is_tainted(scope):
            doubt = "something in it is in conflict, moving, or shared with a silent host"
        elif not doubt and self._is_traced(scope):
            doubt = UNFOLLOWED if self.gave_up else "a VM is on no host, but may still have a binding or an export"
        if (back := self._world.state.handback).release and self._to_blame:
            blocked = ""  # Each host that it releases takes no more commands.
        elif back.closed and not self._to_blame:
            blocked = checks.HANDING_BACK + f", and {doubt}" * bool(doubt)
        else:
            blocked = why_blocked() if doubt or not self._terse else ""
        if not doubt:
            return ScopeView(scope=scope, state="complete", because=blocked and f"no provisioning: {blocked}")
        return ScopeView(
            scope=scope, state="blocked" if blocked else "open", because=blocked or doubt, waiting_for=silent
        )

    def _waiting_for(self, windows: Windows) -> list[str]:
        """Scopes that wait for the very same hosts share one list. Keeping `windows` keeps the ids unique."""
        if (key := (id(windows.missing), id(windows.attested))) not in self._silent:
            self._silent[key] = windows, list((windows.missing[: self._names] + windows.attested)[: self._names])
        return self._silent[key][1]

    def _why_waiting(self, windows: Windows) -> str:
        count = len(windows.missing) + len(windows.attested)
        if windows.missing == (UNLISTED,):
            return "nothing proves the list of hosts whole"
        if windows.missing and set(self._world.cover.waits()).issuperset(windows.missing):
            return f"it waits for {windows.missing[0]}"
        if windows.missing and self._world.topology.answers(windows.missing[0]):
            return f"{windows.missing[0]} may hold more than it reports"
        return f"{count - (windows.missing[-1:] == (UNLISTED,))} have not answered"

    def _unsure_guests(self, racks: tuple[str, ...], table: str = "") -> str:
        """The doubt, if a VM in these racks may have more of this table than is reported. Empty means any."""
        topology = self._world.topology
        if table not in self._unsure_racks:
            hosts = (host for host, tables in topology.unsure_guests.by_owner.items() if not table or table in tables)
            self._unsure_racks[table] = {topology.hosts[host].rack for host in hosts if host in topology.hosts}
        found = self._unsure_racks[table]
        return UNSURE_GUEST if found and (not racks or not found.isdisjoint(racks)) else ""

    @cached_property
    def _with_lost_bindings(self) -> set[str]:
        return {key[0] for lost in self._world.topology.lost_rows.values() for table, key in lost if table == "ips"}

    def _hides_addresses(self, subnet: Subnet) -> bool:
        """An unreported port may have any address that reaches its host, and those that are on record for it."""
        world = self._world
        if self._hidden_subnets is None:
            self._hidden_subnets = {key[0] for key in unsure.hidden_keys(world, "ips")}
        return subnet.name in self._hidden_subnets or bool(self._unsure_guests(self._racks_of(subnet), "ports"))

    def _reaches_a_stray_folder(self, subnet: Subnet) -> bool:
        """Its VM is named by nothing else, so it may be on any subnet that reaches a host with that folder."""
        if self._stray_racks is None:
            known, hosts = self._world.topology.hosts, unsure.hosts_with_strays(self._world)
            self._stray_racks = {known[host].rack for host in hosts if host in known}
        racks = self._racks_of(subnet)
        return bool(self._stray_racks.intersection(racks) if racks else self._stray_racks)

    def _racks_of(self, subnet: Subnet) -> tuple[str, ...]:
        """Empty means any."""
        return ("", *subnet.racks) if self._world.cover.trusts_reach(subnet) else ()

    def _ready(self, host: str) -> bool:
        source = self._world.topology.agent(host)
        return bool(source and source.covered) and isinstance(checks.commandable(self._world, host, "host"), Source)

    def _rack_is_open(self, rack: str) -> bool:
        if rack not in self._open_racks:
            topology = self._world.topology
            hypervisors = (host for host in topology.racks.get(rack, ()) if topology.hosts[host].kind == "hypervisor")
            self._open_racks[rack] = any(map(self._ready, hypervisors))
        return self._open_racks[rack]

    def _rack(self, scope: str, rack: str) -> ScopeView:
        def why_blocked() -> str:
            return "" if self._rack_is_open(rack) else "no hypervisor in it takes commands"

        return self._view(scope, self._world.cover.rack(rack), why_blocked, self._unsure_guests((rack,)))

    def _blocked(self, subnet: Subnet) -> str:
        """Why no address proof is at hand. A request calls its own round, so an unanswered one is no obstacle."""
        proof = checks.address_proof(self._world, subnet)
        return (
            ""
            if isinstance(proof, str) or (proof.call != () and self._world.state.epoch.has_settled)
            else proof.message
        )

    def _subnet(self, scope: str, subnet: Subnet) -> ScopeView:
        doubt = "agents describe it differently" if subnet.contradicted else ""
        if not doubt and subnet.name in self._with_lost_bindings:
            doubt = LOST_BINDING
        may_hide = self._world.state.map.unsure_vms or self._world.topology.folders.by_owner
        if not doubt and may_hide and self._hides_addresses(subnet):
            doubt = UNSURE_GUEST
        if not doubt and may_hide and self._reaches_a_stray_folder(subnet):
            doubt = ONLY_A_FOLDER
        if not doubt and subnet.name in self._world.lookalikes.subnets():
            doubt = LOOKALIKE
        if not doubt and verdicts.awaits_seal(self._world, subnet):
            doubt = UNSEALED
        # Its addresses may also be held under the id of a subnet that overlaps it.
        if not doubt and any(map(self._is_troubled, self._others(subnet, "troubled", self._is_troubled))):
            doubt = UNFOLLOWED if self.gave_up else "something in a subnet that overlaps it is in conflict or moving"
        windows = self._reach(subnet.name)
        if windows.whole():
            others = self._others(subnet, "whole", lambda name: self._reach(name).whole())
            windows = next((each for each in map(self._reach, others) if not each.whole()), windows)
        return self._view(scope, windows, lambda: self._blocked(subnet), doubt)

    def _others(self, subnet: Subnet, question: str, kind: Callable[[str], bool]) -> list[str]:
        sample = Sample((self._token, question), kind)
        return [each.name for each in self._world.spaces.possible_neighbours(subnet, sample)]

    def _is_troubled(self, name: str) -> bool:
        return self._is_tainted(f"subnet:{name}") or self._is_traced(f"subnet:{name}")

    def _reach(self, name: str) -> Windows:
        world = self._world
        windows, vanished = world.cover.reach(world.topology.subnet(name)), world.state.moves.vanished.get(name, 0)
        return windows._replace(baseline=vanished) if vanished > windows.baseline else windows

    def _has_open_rack(self, subnet: Subnet) -> bool:
        return any(map(self._rack_is_open, subnet.racks or self._world.topology.racks))

    def _hopeful(self) -> Iterator[Iterable[str]]:
        """All subnets that may be open. What blocks one for its reach or its registrar blocks all that are like it."""
        world, state = self._world, self._world.state
        yield state.operator.sealed
        if not state.epoch.has_settled and world.cover.kinds("switch", "storage").fresh:
            return
        for subnet, names in world.topology.catalogue.alike():
            if subnet.registrar:
                obstacle = checks.answering(world, subnet.registrar, "registrar", 0)
                hope = not subnet.contradicted and (not obstacle or obstacle.call != ())
            else:
                hope = not self._blocked(subnet._replace(row=subnet.row._replace(subnet="")))
            if hope and self._has_open_rack(subnet):
                yield names
        yield from (state.evidence.untrusted_reaches, (name for name, _ in world.claimants.strays()))

    def _why_no_placement(self) -> str:
        names = chain.from_iterable(self._hopeful()) if self._world.cover.statuses()["covered"] else ()
        subnets = filter(None, map(self._world.topology.subnet, names))
        possible = any(not self._blocked(subnet) and self._has_open_rack(subnet) for subnet in subnets)
        return "" if possible else "no placement is possible"

    def cloud_rests_on_traces(self) -> bool:
        """Whether nothing else keeps it from being complete."""
        windows, doubt = self._cloud_doubt()
        return not (self._closed or doubt) and windows.whole()

    def _cloud(self) -> ScopeView:
        windows, doubt = self._cloud_doubt()
        return self._view("cloud", windows, self._why_no_placement, doubt)

    def _cloud_doubt(self) -> tuple[Windows, str]:
        world = self._world
        windows, doubt = world.cover.anywhere(*KINDS), ""
        if not windows.missing and not windows.attested:
            subnets = (subnet for subnet, _ in world.topology.catalogue.alike())
            if self._cannot_tell() or next(troubles(world), None) or any(subnet.contradicted for subnet in subnets):
                doubt = "something is in conflict or moving"
            elif world.state.map.unsure_vms:
                doubt = UNSURE_GUEST
            elif unsure.vms_with_folder(world) or unsure.stray_folders(world):
                doubt = ONLY_A_FOLDER
            elif unsure.unproven_serial(world):
                doubt = UNPROVEN_SERIAL
            elif next(world.lookalikes.pairs(), None):
                doubt = LOOKALIKE
            elif world.cover.any_lacks_witness():
                doubt = "a subnet needs a `dnsmasq` or `ovn` agent to list its addresses"
            elif windows.unfenced:
                doubt = "old management daemons could still act"
            elif next(awaiting_seal(world), None):
                doubt = UNSEALED
            elif not windows.answered(world.state.fleet.removed_index):
                doubt = "a roll call is under way"
        return windows, doubt
