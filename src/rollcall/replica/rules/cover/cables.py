"""The first two rules of evidence: which racks are accounted for, and where a host may be.

A switch *serves* its own rack, and the rack of each hypervisor that it leads to and that has reported. A rack's cables
are *whole* if the switches that serve it answer, list all their cables, and lead to every hypervisor that reported
from it. A rack is *accounted for* if its cables are whole or a roster is confirmed.

A silent host counts in its rack on record, in the rack that a roster gives it, and in those served by a switch that
leads to it. With neither cable nor roster it is *unplaced*, and counts in every rack whose cables are not whole. If
its own rack is accounted for without it, it is *lost* too, and counts in every rack and subnet.

A host that answers may have moved as well, since its `rack` setting can be as old as the backup. It counts in the same
racks, but is never lost, and only a pulled cable or the lack of that setting leaves it unplaced.

A change to a host costs as much as it has cables, and to a switch as much as it serves racks.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from heapq import nsmallest
from itertools import chain, islice

from rollcall.replica.facts.fleet.host import Fact, Host, take_first
from rollcall.replica.facts.fleet.names import Pairs
from rollcall.replica.facts.fleet.topology import Topology
from rollcall.replica.facts.state import State

UNLISTED = "the list of hosts (nothing proves it whole)"
STORM = "thousands of hosts that are about to report"
MOST_NAMED = 100  # Of the hosts that count outside their own rack. One is enough to block, and the rest only inform.

SILENT, OFF = "silent", "attested"
_ELSEWHERE = "another rack"


def roster_counts(state: State) -> bool:
    """Returns whether a roster is confirmed and not in doubt.

    While one is suspended, cables must account for each rack, as if there were none.
    """
    return state.operator.roster and not state.history.list_in_doubt


class Cables:
    def __init__(self, state: State, topology: Topology) -> None:
        self._state, self._topology = state, topology
        self._roster = roster_counts(state)
        # Each host's `facts` are what it adds to these. Most are by rack.
        self._serving, self._uplinks, self._uncabled, self._rostered = Pairs(), Pairs(), Pairs(), Pairs()
        self._missed, self._sent_here = Pairs(), Pairs()
        self._adrift = Pairs()  # The unplaced of all racks, by SILENT or OFF.
        self._behind = Pairs()  # By switch: the silent hosts that it leads to.
        self._heard_behind = Pairs()  # And those that answer.
        self._roaming = Pairs()  # Under "": the unplaced that answer.
        self._put_off: dict[Host, None] = {}  # Those that were rewired in a storm.
        self._silent: dict[Host, None] = {}
        self._racks_of_switch = defaultdict[str, set[str]](set)  # All that have ever depended on it.
        self._holes: dict[str, list[str]] = {}  # Why a rack's cables are not whole: silent switches, or else UNLISTED.
        self._lost: dict[str, list[str]] = {}
        self._blank: set[str] = set()  # Racks whose switches list nothing, which matters once a subnet reaches them.
        self._reach_changes = -1
        self._few: dict[str, list[str]] = {}
        self._unpicked: dict[str, list[str]] = {}  # By switch, of `_heard_behind`.
        self._untraced: set[str] = set()  # Racks whose entries in `_holes` and `_lost` may be out of date.

    def refresh(self) -> bool:
        """Brings the answers up to date, and returns whether one may have changed. Call it before asking."""
        topology = self._topology
        if self._roster != roster_counts(self._state):  # That places only hosts that are silent.
            self._roster = roster_counts(self._state)
            topology.rewired |= self._silent
            self._untraced.add("")
        if self._reach_changes != topology.reach_changes:
            self._reach_changes = topology.reach_changes
            self._untraced |= self._blank
        if not (topology.rewired or self._untraced):
            return False
        self.recount(len(topology.rewired))
        racks, self._untraced = self._untraced, set()
        for rack in racks:
            for found, names in zip((self._holes, self._lost), self._trace(rack), strict=True):
                if names:
                    found[rack] = names
                else:
                    found.pop(rack, None)
        self._few, self._unpicked = {}, {}
        return True

    def switches(self, rack: str) -> Mapping[str, int]:
        """Returns the switches on whose word the rack's cables rest.

        A rack of storage nodes may have only its uplinks.
        """
        return self._serving[rack] or self._uplinks[rack]

    def holes(self, racks: Iterable[str] | None = None) -> list[str]:
        """Returns what keeps these racks, or any rack, from being accounted for."""
        if self._roster:
            return []
        holes = self._holes.values() if racks is None else (self._holes.get(rack, ()) for rack in racks)
        return sorted(set(chain.from_iterable(holes)), key=lambda hole: (hole == UNLISTED, hole))

    def unlisted(self) -> dict[str, str]:
        """Returns the racks that more than a silent switch keeps from being accounted for, each with the reason."""
        racks = [] if self._roster else [rack for rack, holes in self._holes.items() if UNLISTED in holes]
        return {rack: self._why_unlisted(rack) for rack in sorted(racks)}

    def strangers(self, racks: tuple[str, ...]) -> list[str]:
        """Returns silent hosts that are on record elsewhere, but may be in one of these racks."""
        named, hosts = [rack for rack in racks if rack], self._topology.hosts
        found = {host for rack in named for host in self._sent_here[rack]}
        for switch in {switch for rack in named for switch in self._serving[rack]}:
            found.update(self._behind_switch(switch))
        if self._may_hold_unplaced(named):
            found.update(islice(chain(self._adrift[SILENT], self._adrift[OFF]), MOST_NAMED))
        return sorted(host for host in found if hosts[host].rack not in named)

    def visitors(self, racks: tuple[str, ...]) -> list[str]:
        """Returns the hosts that answer and are on record elsewhere, but may be in one of these racks.

        Each has its own word to give, so none is left out.
        """
        named, hosts = [rack for rack in racks if rack], self._topology.hosts
        found = {host for rack in named for host in self._rostered[rack] if hosts[host].answers}
        for switch in {switch for rack in named for switch in self._serving[rack]}:
            if switch not in self._unpicked:
                self._unpicked[switch] = [h for h in self._heard_behind[switch] if not self._is_picked(h, switch)]
            found.update(self._unpicked[switch])
        if self._may_hold_unplaced(named):
            found.update(self._roaming[""])
        return sorted(host for host in found if hosts[host].rack not in racks)

    def _may_hold_unplaced(self, racks: list[str]) -> bool:
        """With no roster, a rack's holes block it anyway."""
        return self._roster and any(rack in self._holes for rack in racks)

    def rival_racks(self, name: str) -> dict[str, str]:
        """Returns the other racks in which a roster or a cable puts the host, each with who says so.

        A host that borrows another rack's switch looks just like one that has moved there with a stale setting. So such
        a cable is a dispute until a roster row answers it, and even then if its rack's own switch leads to others.
        """
        topology = self._topology
        host, rostered = topology.hosts[name], (row := topology.map.roster_hosts.get(name)) and row.rack
        if rostered and rostered != host.rack:
            return {rostered: "the roster"}
        racks = {self._rack_of(switch): switch for switch in topology.cables(name)}
        if not racks and not rostered and (switch := self._leaves_out(name)):
            return {_ELSEWHERE: f"the list of {switch}'s cables"}
        if not racks or host.rack in racks:
            return {}
        if rostered and not any(self._serving[host.rack][switch] > 1 for switch in self._own_switches(host.rack)):
            return {}
        if host.kind == "switch":  # Its uplink to a core switch places it nowhere.
            racks = {rack: switch for rack, switch in racks.items() if self._serving[rack or ""].get(switch, 0) > 1}
        return {rack: f"its cable to {switch}" for rack, switch in racks.items() if rack}

    def _leaves_out(self, name: str) -> str:
        """For a hypervisor that answers with no cable: its rack's own switch, if that lists all and leads to others."""
        hosts, rack = self._topology.hosts, self._topology.hosts[name].rack
        if not (rack and hosts[name].answers and name in self._uncabled[rack]) or self._forgetful(rack):
            return ""
        own = self._own_switches(rack)
        is_known = all(hosts[switch].reported for switch in own)
        return min((switch for switch in own if is_known and self._serving[rack][switch] > 1), default="")

    def absentees(self, rack: str) -> dict[str, list[str]]:
        """Returns the rack's silent hosts that seem to have left it, each with where to, if that is known."""
        topology, lost = self._topology, set(self._lost.get(rack, ()))
        silent = (host for host in topology.records(topology.racks.get(rack, ())) if rack and not host.answers)
        found = {host.name: list(self.rival_racks(host.name)) for host in silent}
        return {name: racks for name, racks in found.items() if racks or name in lost}

    def disputed(self) -> list[str]:
        """Returns the hypervisors that answer, and have rival racks."""
        if "disputed" not in self._few:
            hosts, found = self._topology.hosts, set[str]()
            for rack, names in self._rostered.by_owner.items():
                found |= names.keys() - self._topology.racks.get(rack, ())
            for rack in self._serving.by_owner:
                found.update(self._cabled_away(rack), self._uncabled[rack])
            heard = (hosts[name] for name in found if hosts[name].answers and hosts[name].kind == "hypervisor")
            self._few["disputed"] = sorted(h.name for h in heard if h.rack and self.rival_racks(h.name))
        return self._few["disputed"]

    def _cabled_away(self, rack: str) -> set[str]:
        """Those of the rack that its own switches do not lead to."""
        serving, own, members = self._serving[rack], self._own_switches(rack), self._topology.racks.get(rack, ())
        found = set[str]()
        for switch in serving.keys() - own:
            found |= self._heard_behind[switch].keys() & members
        return {name for name in found if not any(name in self._heard_behind[switch] for switch in own)}

    def _own_switches(self, rack: str) -> list[str]:
        return [switch for switch in self._serving[rack] if self._rack_of(switch) == rack]

    def is_beside_hypervisors(self, name: str) -> bool:
        """Returns whether cables place a silent host that has no rack.

        What only a core switch names may serve any rack.
        """
        racks = {switch: self._rack_of(switch) or "" for switch in self._topology.cables(name)}
        placing = (rack and name in self._behind[s] and self._serving[rack].get(s, 0) > 1 for s, rack in racks.items())
        return bool(racks) and all(placing)

    def lost(self) -> list[str]:
        """Returns some of the silent hosts whose own rack is accounted for without them."""
        return self._some("lost", self._lost.values())

    def unbounded(self) -> list[str]:
        """Returns some of the hosts that may be in any rack: the lost, and those that are known only by name."""
        return self._some("unbounded", [self._missed[""], *self._lost.values()])

    def describe(self, name: str) -> str:
        """Returns why a silent host counts outside its rack, if it does."""
        host = self._topology.hosts[name]
        if not host.rack:
            return ""
        if name in self._lost.get(host.rack, ()):
            return f"rack {host.rack} is accounted for without it, so it has moved or been scrapped"
        if foreign := [s for s in self._topology.cables(name) if self._rack_of(s) != host.rack]:
            return f"it is on record in rack {host.rack}, and cabled to {', '.join(foreign)}"
        if self._roster and (name in self._adrift[SILENT] or name in self._adrift[OFF]):
            return "no cable or roster file gives its rack, so it may be in any whose cables are not all known"
        return ""

    def _rack_of(self, switch: str) -> str | None:
        return next((host.counted_in for host in self._topology.records([switch])), None)

    def _some(self, key: str, groups: Iterable[Iterable[str]]) -> list[str]:
        """Those that block come before those that are attested."""
        if key not in self._few:
            off = self._state.operator.attested
            self._few[key] = nsmallest(MOST_NAMED, chain.from_iterable(groups), lambda h: (off.get(h, False), h))
        return self._few[key]

    def _behind_switch(self, switch: str) -> list[str]:
        """A roster picks one among the racks that share a switch."""
        unsettled = (name for name in self._behind[switch] if not self._is_picked(name, switch))
        return self._some(f"behind {switch}", [unsettled])

    def _is_picked(self, name: str, switch: str) -> bool:
        host = self._topology.hosts[name]
        own_word = host.reported and host.kind == "hypervisor"
        return self._roster_rack(name, host) == host.rack != "" and self._serving[host.rack].get(switch, 0) > own_word

    def _roster_rack(self, name: str, host: Host) -> str:
        """A roster gives a host's rack, or confirms the one that it has given itself, until it is unplugged."""
        if (row := self._topology.map.roster_hosts.get(name)) and row.rack:
            return "" if self._topology.has_left_roster_rack(name) else row.rack
        return self._topology.own_rack(host) if self._roster and not self._topology.was_unplugged(name) else ""

    def resume(self) -> None:
        """Has the hosts that a storm put off counted again."""
        self._topology.rewired |= self._put_off
        self._put_off = {}

    def recount(self, most: int, storm: bool = False) -> None:
        """Takes in this many of the hosts that were rewired.

        In a `storm` those that are silent or await their cable are put off, since each would be counted afresh for
        every word on it.

        Nothing may then be asked until after `resume`.
        """
        topology, racks, put_off = self._topology, self._untraced, self._put_off
        for host in take_first(topology.rewired, most):
            cables = () if storm and not host.answers else topology.cables_of(host)
            if storm and not cables and (not host.answers or topology.plugged.by_owner):
                put_off[host] = None
                continue
            if put_off:
                put_off.pop(host, None)
            if host.counted_in is not None:
                racks.add(host.counted_in)
            if host.name in self._racks_of_switch:
                racks |= self._racks_of_switch[host.name]
            old = host.facts
            if host.expected:
                racks.add(host.rack)
                host.counted_in, host.facts = host.rack, self._facts_of(host.name, host, cables, not host.answers)
            else:
                host.counted_in, host.facts = None, ()
            if old != host.facts:
                for pairs, owner, member in old:
                    pairs.count(owner, member, -1)
                for pairs, owner, member in host.facts:
                    pairs.count(owner, member, 1)

    def _facts_of(self, name: str, host: Host, cables: tuple[str, ...], silent: bool) -> tuple[Fact, ...]:
        topology, kind, rack = self._topology, host.kind, host.rack
        reported, facts = not silent or host.reported, []
        for switch in [name] if kind == "switch" else cables if reported else ():
            facts.append((self._serving if kind != "storage" else self._uplinks, rack, switch))
            self._racks_of_switch[switch].add(rack)
        pulled = silent and not cables and topology.was_unplugged(name)  # That says nothing against its rack's list.
        if reported and not cables and kind in ("hypervisor", "") and not pulled:
            facts.append((self._uncabled, rack, name))
        if rostered := (row := topology.map.roster_hosts.get(name)) and row.rack:
            facts.append((self._rostered, rostered, name))
        if not silent:
            self._silent.pop(host, None)
            for switch in cables:
                facts.append((self._heard_behind, switch, name))
            placed = cables or (rostered and not topology.has_left_roster_rack(name))
            if not placed and (not topology.own_rack(host) or topology.was_unplugged(name)):
                facts.append((self._roaming, "", name))
            return tuple(facts)
        self._silent[host] = None
        for switch in cables:
            facts.append((self._behind, switch, name))
        if given := self._roster_rack(name, host):
            facts.append((self._sent_here, given, name))
        elif not cables:
            facts.append((self._adrift, OFF if self._state.operator.attested.get(name) else SILENT, name))
            if pulled or not reported:  # No list need show a switch or a storage node that gave its own rack.
                facts.append((self._missed, rack, name))
        return tuple(facts)

    def _trace(self, rack: str) -> tuple[list[str], list[str]]:
        """Its holes, and the hosts that it has lost."""
        topology, off = self._topology, self._state.operator.attested
        self._blank.discard(rack)
        if rack not in topology.racks:
            return [], []
        switches = self.switches(rack)
        silent = sorted(switch for switch in switches if not topology.answers(switch))
        lists_all = not self._uncabled[rack] and bool(switches or not rack)
        if not rack or not (self._rostered[rack] or lists_all):
            lost = []
        elif self._rostered[rack] or all(topology.hosts[switch].reported for switch in silent):  # A last list stands.
            lost = list(self._missed[rack])
        else:  # A second switch that serves no known hypervisor may have left.
            lost = [name for name in silent if name in self._missed[rack] and len(silent) == 1 < len(switches)]
        holes = [switch for switch in silent if not off.get(switch)]
        partial = self._uncabled[rack] or topology.map.retired_uncabled.get(rack) or self._forgetful(rack)
        if not holes and (silent or partial or self._lacks_list(rack)) and not self._is_off(rack, silent):
            holes = [UNLISTED]
        return holes, lost

    def _forgetful(self, rack: str) -> str:
        """A switch of the rack that lists only the hosts which are on."""
        return min(filter(self._topology.omitting["cables"].__contains__, self.switches(rack)), default="")

    def _lacks_list(self, rack: str) -> bool:
        """An empty list, or none, is no evidence. Only a rack that is not meant for guests can do without."""
        topology = self._topology
        if not rack or any(topology.plugged[switch] for switch in self.switches(rack)):
            return False
        self._blank.add(rack)
        kinds = (topology.hosts[name].kind for name in topology.racks[rack])
        has_guests = rack in topology.map.retired_uncabled or not {"hypervisor", ""}.isdisjoint(kinds)
        return has_guests or rack in topology.catalogue.reached_racks()

    def _is_off(self, rack: str, silent: list[str]) -> bool:
        """An operator who attests a whole rack with its switch speaks for whatever stands in it."""
        hosts = self._topology.racks[rack]
        return (
            bool(rack) and any(name in hosts for name in silent) and all(map(self._state.operator.attested.get, hosts))
        )

    def _why_unlisted(self, rack: str) -> str:
        if not self.switches(rack):
            return "no switch is known to serve it"
        if uncabled := self._uncabled[rack]:
            return f"no cable leads to {min(uncabled)}" + f" and {len(uncabled) - 1:,} more" * (len(uncabled) > 1)
        if self._topology.map.retired_uncabled.get(rack):
            return "no cable led to a hypervisor that has since been retired"
        if switch := self._forgetful(rack):
            return f"{switch} may list no host that is off: it reads LLDP, or a script without `whole_cables`"
        return "its switches list no cables" if rack in self._blank else "a switch that serves it is attested as off"
