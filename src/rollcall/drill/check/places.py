"""Rules 1 and 2: which racks are accounted for, and where a silent host counts."""

import csv
from collections import defaultdict
from dataclasses import dataclass

from rollcall.drill.check.fleet import NEVER, Host, one_of_each_fate
from rollcall.drill.check.truth import Life, Truth
from rollcall.drill.check.view import View

Racks = frozenset[str]  # Empty for the whole fleet.


@dataclass(eq=False)
class Rack:
    name: str
    hosts: list[Host]  # Here and below, one of each fate.
    switches: list[Host]  # Those that the store may take to serve it,
    known_switches: list[Host]  # and those that it surely does.
    gaps: list[tuple[Host, list[Life]]]  # Hypervisors whose cables, if they have any, may not be known.
    bare: bool  # It is meant for hypervisors, and its switches list no cable at all. That shows nothing.

    def surely_cabled(self, view: View) -> bool:
        reported = (cables for host, cables in self.gaps if host.up_during(0, view.done))
        answered = bool(self.switches) and not self.bare and all(map(view.surely_reaches, self.switches))
        return answered and all(any(cable.surely_held(view) for cable in cables) for cables in reported)

    def may_be_cabled(self, view: View, without: Host | None = None) -> bool:
        heard = (host.up_during(0, view.done) or view.may_be_vouched(host) for host in self.known_switches)
        reported = (cables for host, cables in self.gaps if view.fresh(host) > -NEVER and not view.may_be_vouched(host))
        answered = all(heard) or (without is not None and without.kind == "switch" and len(self.switches) > 1)
        return answered and all(any(cable.may_be_seen(view) for cable in cables) for cables in reported)


@dataclass(eq=False)
class Suspect:
    """A host that is silent at some time."""

    host: Host
    home: str  # Its rack before it has reported: the backup's.
    racks: Racks  # Where the backup, a roster or a cable may put it.
    cables: list[Life]


class Places:
    def __init__(self, truth: Truth) -> None:
        self.fleet = fleet = truth.fleet
        self._rosters = [act for act in fleet.acts if act.args[:2] == ["roster", "confirm"]]
        self._rostered = self._read_rosters()
        self._cables: dict[Host, list[Life]] = defaultdict(list)
        self._serves: dict[Host, set[str]] = defaultdict(set)
        for switch in {switch for host in fleet.hosts.values() for switch in host.cabled_to}:
            for life in truth.lives("links", (switch.name,)):
                if not life.row.get("via"):
                    self._cables[peer := fleet.host(life.row["peer"])].append(life)
                    self._serves[switch] |= self._homes(peer) if peer.kind != "switch" else set()
        reaches = fleet.files.live["subnets"].words["racks"].texts
        self._in_a_reach = {rack for reach in reaches for rack in (reach, *reach.split())}
        members: dict[str, list[Host]] = defaultdict(list)
        for host in fleet.hosts.values():
            for rack in self._homes(host) if host.name and host.kind else ():
                members[rack].append(host)
        self._racks = {name: self._describe(name, hosts) for name, hosts in members.items()}
        self._distinct: dict[Racks, list[Rack]] = {}
        suspects = (self._suspect(host) for host in fleet.hosts.values() if host.troubled and host.name)
        self._suspects = list({self._likeness(each): each for each in suspects}.values())

    def _read_rosters(self) -> dict[str, str]:
        """The racks that roster files give."""
        paths = (self.fleet.files.out / "operator" / word for act in self._rosters if act.ok for word in act.args[2:])
        lines = (path.read_text("utf-8-sig").splitlines() for path in paths if path.is_file())
        return {row["host"]: row["rack"] for text in lines for row in csv.DictReader(text) if row.get("rack")}

    def _homes(self, host: Host) -> set[str]:
        earlier = (host.listed_in, self._rostered.get(host.name)) if host.troubled else ()
        return {host.rack, *filter(None, earlier)}

    def _describe(self, name: str, hosts: list[Host]) -> Rack:
        own = [host for host in hosts if host.kind == "switch"]
        visiting = [cable.host for host in hosts if host.kind != "switch" for cable in self._cables[host]]
        gaps = [
            (host, self._cables[host])
            for host in hosts
            if host.kind == "hypervisor" and host.rack == name
            if not any(cable.sure <= 0 and cable.died == NEVER for cable in self._cables[host])
        ]
        gaps = list({host if cables else host.fate: (host, cables) for host, cables in gaps}.values())
        known = [switch for switch in own if switch.listed_in == switch.rack == name]
        meant = name in self._in_a_reach or any(host.kind == "hypervisor" for host in hosts)
        bare = meant and not any(switch in self._serves for switch in own + visiting)
        return Rack(
            name, one_of_each_fate(hosts), one_of_each_fate(own + visiting), one_of_each_fate(known), gaps, bare
        )

    def _suspect(self, host: Host) -> Suspect:
        cables = self._cables[host]
        led_to = (rack for cable in cables for rack in self._homes(cable.host) | self._serves[cable.host])
        return Suspect(host, host.listed_in or "", frozenset({*self._homes(host), *led_to}), cables)

    def _likeness(self, suspect: Suspect) -> object:
        cables = tuple((life.host.fate, life.born, life.sure, life.died) for life in suspect.cables)
        return suspect.host.fate, suspect.home, suspect.racks, cables, suspect.host.name in self._rostered

    def _among(self, racks: Racks) -> list[Rack]:
        """One of each kind. A host with no rack could be in any, so its like count everywhere."""
        if racks not in self._distinct:
            chosen = [rack for name, rack in self._racks.items() if not racks or not name or name in racks]
            kinds = {
                (
                    bool(rack.name),
                    rack.bare,
                    *(
                        frozenset(host.fate for host in each)
                        for each in (rack.hosts, rack.switches, rack.known_switches)
                    ),
                    *(host if cables else host.fate for host, cables in rack.gaps),
                ): rack
                for rack in chosen
            }
            self._distinct[racks] = list(kinds.values())
        return self._distinct[racks]

    def _confirmed(self, view: View, surely: bool) -> bool:
        if surely:
            return any(act.ok and act.done <= view.sent for act in self._rosters) and not self.fleet.rollbacks
        return any(act.at <= view.done and not act.refused for act in self._rosters)

    def unaccounted(self, racks: Racks, view: View) -> str | None:
        """Says which of these racks is surely not accounted for, if one is."""
        if self._confirmed(view, surely=False):
            return None
        lacking = (rack for rack in self._among(racks) if (rack.name or not racks) and not rack.may_be_cabled(view))
        return next((f"rack {rack.name!r}, or one like it, is not accounted for" for rack in lacking), None)

    def surely_accounted(self, racks: Racks, view: View, or_attested: bool = False) -> bool:
        def attested(rack: Rack) -> bool:
            return or_attested and all(view.surely_attests(host) and not host.vouched_by_name for host in rack.hosts)

        words = [act for act in self.fleet.acts if act.args[0] in ("roster", "retire") and act.at <= view.done]
        again = [act.at for act in self._rosters if act.ok and act.done <= view.sent]
        suspended = words and self.fleet.may_have_suspended(max(again, default=min(act.at for act in words)), view.done)
        if suspended and any(act.args[0] == "retire" for act in words):
            return False
        confirmed = not suspended and self._confirmed(view, surely=True)
        return confirmed or all(rack.surely_cabled(view) or attested(rack) for rack in self._among(racks))

    def outsiders(self, racks: Racks, view: View) -> list[Host]:
        """Hosts that the store may count in these racks while they are silent, wherever they really are."""
        found = []
        for suspect in self._suspects if racks else ():
            if suspect.racks & racks:
                found.append(suspect.host)
            elif not self._surely_placed(suspect, view):
                homes = (self._racks[name] for name in self._homes(suspect.host) if name in self._racks)
                adrift = any(rack.switches and rack.may_be_cabled(view, suspect.host) for rack in homes)
                if adrift or not all(rack.surely_cabled(view) for rack in self._among(racks)):
                    found.append(suspect.host)
        return found

    def _surely_placed(self, suspect: Suspect, view: View) -> bool:
        if any(cable.surely_held(view) for cable in suspect.cables):
            return True
        rostered = suspect.host.name in self._rostered and self._confirmed(view, surely=True)
        return rostered or (view.fresh(suspect.host) > -NEVER and not any(c.may_be_seen(view) for c in suspect.cables))

    def adrift(self, view: View) -> Host | None:
        """A silent host whose rack is surely accounted for without it. It may be in any rack."""
        for suspect in self._suspects:
            host, rack = suspect.host, self._racks.get(suspect.home)
            unplaced = host.name not in self._rostered and not any(cable.may_be_seen(view) for cable in suspect.cables)
            silent = host.kind == "hypervisor" and not host.up_during(0, view.done) and not view.may_be_vouched(host)
            if not (unplaced and silent and rack and rack.name and rack.surely_cabled(view)):
                continue
            if any(each.kind == "hypervisor" and view.fresh(each) > -NEVER for each in rack.hosts):
                return host
        return None
