"""What the switches' cables say about where a silent host is, when they do not bear out the rack on record.

A cable that is there puts the host at that switch. A missing one says less, since nothing obliges a switch to list them
all: it counts only in a rack whose list is *whole*, that is, has a cable to every hypervisor that has reported from
there. Such a host is scrapped, off, or in a rack whose list is not whole, and no report tells which.
"""

from collections import Counter
from typing import NamedTuple

from rollcall_v04.v03.ledger.topology import Topology

NO_CABLE = ""


class Wiring(NamedTuple):
    """One rack's. It does not depend on who is reachable."""

    switches: set[str]  # Its own, and those of other racks that its hosts have been seen to use.
    whole: bool
    misplaced: dict[str, set[str]]  # Hosts on record here, with the other switches that lead to them, or NO_CABLE.


class Cables:
    def __init__(self, topology: Topology) -> None:
        self._topology = topology
        self._wirings: dict[str, Wiring] = {}
        self._misplaced: dict[str, list[str]] = {}  # By switch, or NO_CABLE.

    def refresh(self) -> bool:
        """Call before asking. Returns whether an answer may have changed."""
        topology = self._topology
        if not (topology.rewired_racks or topology.rewired_all) or not topology.cabled_switches:
            return False
        if topology.rewired_all:
            topology.rewired_racks.update(topology.racks)
        for rack in topology.rewired_racks:
            self._wirings.pop(rack, None)
            if rack and rack in topology.racks:
                self._wirings[rack] = self._trace(rack)
        topology.rewired_racks, topology.rewired_all = set(), False
        self._misplaced = {}
        for wiring in self._wirings.values():
            for host, switches in wiring.misplaced.items():
                for switch in switches:
                    self._misplaced.setdefault(switch, []).append(host)
        return True

    def cabled_into(self, rack: str) -> list[str]:
        """Misplaced hosts that a switch of this rack leads to."""
        switches = self._wirings[rack].switches if self._misplaced and rack in self._wirings else ()
        return [host for switch in switches for host in self._misplaced.get(switch, ())]

    def uncabled(self) -> list[str]:
        """Hosts that the whole list of their rack leaves out."""
        return self._misplaced.get(NO_CABLE, [])

    def shows_everyone(self, rack: str) -> bool:
        """Whether a host that is in this rack now would show on a cable."""
        wiring, answers = self._wirings[rack], self._topology.answers
        unplugged = (host for host, switches in wiring.misplaced.items() if NO_CABLE in switches)
        return wiring.whole and all(map(answers, wiring.switches)) and not any(map(answers, unplugged))

    def describe(self, host: str) -> str:
        """Why the host's rack is in doubt, if it is."""
        rack = self._topology.hosts[host].rack
        switches = self._wirings[rack].misplaced.get(host) if rack in self._wirings else None
        if not switches:
            return ""
        if NO_CABLE in switches:
            return f"no cable of rack {rack} leads to it, so it may be in any rack whose cables are not all known"
        return f"it is on record in rack {rack}, but cabled to {', '.join(sorted(switches))}"

    def _trace(self, rack: str) -> Wiring:
        topology, named = self._topology, self._topology.map.named_hosts
        members = {name: topology.hosts[name] for name in topology.racks[rack]}
        own = {name for name, host in members.items() if host.kind == "switch"}
        reporters = {name for name, host in members.items() if host.reported} - own
        used = Counter(named[name][0] for name in reporters if named.get(name))  # A later cable may come from a move.
        switches = own | used.keys()
        whole = (
            not topology.cabled_switches.isdisjoint(switches)
            and all(members[name].reported for name in own)
            and all(named.get(name) for name in reporters if members[name].kind == "hypervisor")
        )
        misplaced = {}
        for name in members.keys() - own:
            cables, reported = topology.cables(name), name in reporters
            if not cables:
                if whole and (named.get(name) or not reported):
                    misplaced[name] = {NO_CABLE}
            elif own.isdisjoint(cables):
                shared = any(used[switch] > (reported and switch == named[name][0]) for switch in cables)
                if shared and (reported or not own):
                    continue  # Others in its rack use that switch too.
                # A rack with no switch is cabled to another's, and only its other hosts can tell whose.
                if own or reporters - {name} or self._had_switch(rack):
                    misplaced[name] = set(cables)
        return Wiring(switches, whole, misplaced)

    def _had_switch(self, rack: str) -> bool:
        known = self._topology.map
        return any(
            row[1:3] == ("switch", rack) for rows in (known.backup_hosts, known.roster_hosts) for row in rows.values()
        )
