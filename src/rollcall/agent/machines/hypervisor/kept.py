"""Addresses that no guest here has, and that a new VM on one of the host's `networks` must not get."""

from collections import ChainMap, defaultdict
from collections.abc import Iterable, Mapping

from rollcall.agent.machines.hypervisor import networks, vlans
from rollcall.agent.machines.hypervisor.neighbours import Neighbour
from rollcall.agent.machines.hypervisor.rows import Surroundings
from rollcall.agent.machines.source import Reading, fields_of
from rollcall.model.ids import subnet_id


class Kept:
    def __init__(self, named: Mapping[str, str]) -> None:
        self._named = named
        self._of_guests: set[Neighbour] = set()  # The kernel may keep such an entry for ever after its guest has left.

    def hold(
        self, reading: Reading, around: Surroundings, own: Mapping[str, dict[str, str]], heard: Iterable[Neighbour]
    ) -> None:
        """`own` is from `leases.kept_addresses`. The host is on its guests' networks too, and so are other machines."""
        if not self._named:
            return
        others = self._others(reading, set(heard))
        strangers = {
            device: {ip: "neighbour" if all(macs) else "gateway" for ip, macs in found.items()}
            for device, found in others.items()
        }
        reported, held = _reported(reading), set[tuple[str, str]]()
        for name, network in (dict(self._named) | networks.with_their_places(self._named, around.layouts)).items():
            devices = vlans.devices_on(name, around.switch)
            roles = ChainMap(*(side.get(device, {}) for side in (own, strangers) for device in devices))
            for ip, role in sorted(roles.items()):
                if (key := (subnet_id(network, ip), ip)) not in held and (role == "gateway" or key not in reported):
                    held.add(key)
                    macs = {mac for device in devices for mac in others.get(device, {}).get(ip, ())}
                    # By its MAC, the store knows a guest of another host from a stranger.
                    card = {"mac": min(macs), "seen": "neighbours"} if role == "neighbour" and len(macs) == 1 else {}
                    reading.hold(*key, role=role, device=name, made_up="subnet", **card)

    def _others(self, reading: Reading, heard: set[Neighbour]) -> dict[str, dict[str, set[str]]]:
        """By device, each address with its MACs. That of a next hop is empty."""
        macs = {port["mac"] for port in fields_of(reading.tables, "ports")} - {""}
        self._of_guests = {each for each in heard if each.mac in macs or each in self._of_guests}
        found = defaultdict[str, dict[str, set[str]]](dict)
        for each in heard - self._of_guests:
            found[each.device].setdefault(each.ip, set()).add(each.mac)
        return dict(found)


def _reported(reading: Reading) -> set[tuple[str, ...]]:
    """Also by its port's network, since a VM that Rollcall built has its address under the subnet's true id."""
    rows, on = (
        reading.tables.get("ips", ()),
        {port["port"]: port["network"] for port in fields_of(reading.tables, "ports")},
    )
    return {row[:2] for row in rows} | {(subnet_id(on[port], ip), ip) for _, ip, port, *_ in rows if on.get(port)}
