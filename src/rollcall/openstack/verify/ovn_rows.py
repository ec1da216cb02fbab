"""neutron's rows that it does not write into OVN as they are, but that must agree with what OVN and the hosts have."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import cache

import msgspec

from rollcall.backup.openstack import schema
from rollcall.openstack.ovn import records
from rollcall.openstack.ovn.running import Running
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.work import Work
from rollcall.openstack.verify import columns

# The types that OVN can bind, each with whether it has a physical network, and whether it has a number.
_SEGMENTS = {
    "local": (False, False),
    "flat": (True, False),
    "vlan": (True, True),
    "geneve": (False, True),
    "vxlan": (False, True),
}


class _Details(msgspec.Struct, frozen=True):
    """What nova reads of a binding to plug its port."""

    ovs_hybrid_plug: bool = False
    bridge_name: str = ""
    datapath_type: str = ""


def unlike_what_runs(work: Work) -> Iterator[str]:
    """Yield what would go wrong at a later edit or reboot, though neutron would write the same wiring now."""
    if not (running := work.northbound):
        return
    yield from _trunks(work, running)
    yield from _forwardings(work, running)
    if work.is_all_in_ovn:  # Else a second repair judges these.
        yield from _segments(work, running)
        yield from _guests_ports(work, running)


def _segments(work: Work, running: Running) -> Iterator[str]:
    for row in work.databases.one("neutron").rows(schema.Segment):
        shape = bool(row.physical_network), bool(row.segmentation_id)
        if row.network_id in running.networks and _SEGMENTS.get(row.network_type) != shape:
            yield f"network {row.network_id}: OVN has no segment like {row.id}, of type {row.network_type or 'none'}"


def _trunks(work: Work, running: Running) -> Iterator[str]:
    neutron = work.databases.one("neutron")
    parents = {row.id: row.port_id for row in neutron.rows(records.Trunk)}
    tagged = (row for row in neutron.rows(columns.Subport) if row.segmentation_type == "vlan")
    places = {row.port_id: (parents.get(row.trunk_id), int(row.segmentation_id)) for row in tagged}
    for port, wired in running.ports.items():
        if wired.trunk != (place := places.get(port, ())):
            has, gets = (
                f"VLAN {each[1]} of port {each[0]}" if each else "in no trunk" for each in (wired.trunk, place)
            )
            yield f"port {port}: it is {has} in OVN, and {gets} in neutron's trunks"


def _forwardings(work: Work, running: Running) -> Iterator[str]:
    """neutron deletes a forwarding with its port, and lets any other port give up the address."""
    for row in work.databases.one("neutron").rows(records.Forwarding):
        port, ip = running.ports.get(row.internal_neutron_port_id), row.internal_ip_address
        if port and not any(ip == address.partition("/")[0] for address in port.addresses):
            yield f"port forwarding {row.id}: its port {row.internal_neutron_port_id} does not have {ip}"


def _guests_ports(work: Work, running: Running) -> Iterator[str]:
    neutron, evidence = work.databases.one("neutron"), work.evidence
    seen = {
        port: fact
        for port, fact in evidence.ports.items()
        if fact.live and port in running.ports and fact["vm"] in evidence.vms and not fact.is_subport
    }
    for row in neutron.rows(schema.Port):
        is_up = row.id in seen and running.about[row.id].is_up and evidence.is_in_use(seen[row.id])
        if is_up and row.status != "ACTIVE" and row.device_owner.startswith("compute:"):
            yield f"port {row.id}: it is up in OVN, and {row.status or 'has no status'} in neutron"
    datapaths: dict[str, dict[str, str]] = defaultdict(dict)  # By host and port.
    for binding in neutron.rows(schema.Binding):
        if binding.port_id in seen and (binding.status, binding.vif_type) == ("ACTIVE", "ovs"):
            details = _details(binding.vif_details)
            if why := _misplugged(details, seen[binding.port_id]):
                yield f"port {binding.port_id}: {why}"
            if details and details.datapath_type:
                datapaths[binding.host][binding.port_id] = details.datapath_type
    for host, kinds in sorted(datapaths.items()):  # nova gives the host's bridge the datapath of each port it plugs.
        ((usual, _),) = Counter(kinds.values()).most_common(1)
        for port in sorted(port for port, kind in kinds.items() if kind != usual):
            yield f"port {port}: its binding has the datapath {kinds[port]}, and others on {host} have {usual}"


@cache
def _details(text: str) -> _Details | None:
    try:
        return msgspec.json.decode(text or "{}", type=_Details)
    except msgspec.DecodeError:
        return None


def _misplugged(details: _Details | None, fact: Fact) -> str:
    if details is None:
        return "the details of its binding cannot be read"
    if fact["vif"] == "bridge" and fact["bridge"].startswith("qbr"):
        return ""
    if details.ovs_hybrid_plug:
        return "its binding would put it behind a Linux bridge, and its host has none for it"
    if details.bridge_name and fact["bridge"] not in ("", details.bridge_name):
        return f"its binding names bridge {details.bridge_name}, and its host has it on {fact['bridge']}"
    return ""
