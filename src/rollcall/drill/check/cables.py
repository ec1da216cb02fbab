"""Where the cables allow the store to wait for a silent host, besides the rack that it is really in."""

from collections import defaultdict

from rollcall.drill.check.fleet import NEVER, Fleet, Host, View


class Cables:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self._switches: dict[str, set[Host]] = defaultdict(set)  # By rack: those with cables in it or into it.
        for host in fleet.hosts.values():
            for switch in host.cabled_to:
                self._switches[switch.rack].add(switch)
                if host.kind != "switch" and host.up:
                    self._switches[host.rack].add(switch)
        removed = [
            (event["host"], event["remove"].get("links", ())) for event in fleet.files.events if "remove" in event
        ]
        pulled = {(switch, row["peer"]) for switch, rows in removed for row in rows}
        self._lasting = {
            host: [switch for switch in host.cabled_to if (switch.name, host.name) not in pulled]
            for host in fleet.hosts.values()
        }
        troubled = [host for host in fleet.hosts.values() if host.troubled and host.rack and host.kind != "switch"]
        self._uncabled = [host for host in troubled if not self._lasting[host] and self._may_list_all(host.rack)]
        self._cabled_away = [host for host in troubled if self._leads_away(host)]

    def _may_list_all(self, rack: str) -> bool:
        """Only then is a missing cable a sign of anything."""
        heard = (host for host in self._fleet.racks[rack] if host.kind == "hypervisor" and not host.troubled)
        return any(switch.up for switch in self._switches.get(rack, ())) and all(host.cabled_to for host in heard)

    def _leads_away(self, host: Host) -> bool:
        """Its lasting cables are all to other racks, and its own has a switch or a host that is wired differently."""
        away = {switch for switch in host.cabled_to if switch.rack != host.rack}
        if not away or not away.issuperset(self._lasting[host]):
            return False
        mates = self._fleet.racks[host.rack]
        return any(
            mate.kind == "switch" or (mate.up and set(mate.cabled_to).isdisjoint(host.cabled_to)) for mate in mates
        )

    def _may_hide(self, rack: str, view: View) -> bool:
        switches, hosts = self._switches.get(rack, set()), self._fleet.racks.get(rack, [])
        if all(map(view.surely_attests, hosts)):
            return False
        own = [host for host in hosts if host.kind == "switch"]
        if not switches or not all(map(view.surely_reaches, [*switches, *own])):
            return True
        return any(host.kind == "hypervisor" and host.up and not self._lasting[host] for host in hosts)

    def outsiders(self, racks: set[str], view: View) -> list[Host]:
        """Hosts that the store may take to be in one of these racks while they are silent."""
        switches = set[Host]().union(*(self._switches.get(rack, ()) for rack in racks))
        found = [host for host in self._cabled_away if switches.intersection(host.cabled_to)]
        unheard = [host for host in self._uncabled if host.cabled_to or view.fresh(host) == -NEVER]
        return found + unheard if unheard and any(self._may_hide(rack, view) for rack in racks) else found
