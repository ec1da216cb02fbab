"""Names what the repair keeps on the dump's word alone. Nothing runs on it now, but something may later."""

from rollcall.backup.openstack import schema
from rollcall.model.tables import gathered
from rollcall.openstack.repair.entries import dumped
from rollcall.openstack.repair.work import Topic, Work


def note_unconfirmed(work: Work) -> None:
    if not work.northbound:  # That has every network, port and group. `OvnPorts` names the ports that it lacks.
        _of_neutron(work)
    for vm in sorted(work.doubts.keys() - work.servers.keys()):  # Its host's word is not taken.
        for port in work.evidence.ports_by_vm.get(vm, ()) if vm else ():
            work.note(Topic.UNCONFIRMED, f"port {port['port']} of the locked VM {vm}", dumped("port", port["port"]))
    _of_cinder(work)


def _of_neutron(work: Work) -> None:
    evidence, neutron = work.evidence, work.databases.one("neutron")
    seen = {port: fact for port, fact in evidence.ports.items() if fact.reported}
    for port in neutron.rows(schema.Port):
        if port.id not in seen and (port.id in evidence.ports or port.device_owner in ("", "network:dhcp")):
            work.note(Topic.UNCONFIRMED, f"port {port.id}", dumped("port", port.id))
    used = {fact["network"] for fact in seen.values()}
    for network in sorted(set(neutron.column(schema.Network, "id")) - used):
        work.note(Topic.UNCONFIRMED, f"network {network}", dumped("network", network))
    for subnet in neutron.rows(schema.Subnet):
        if subnet.network_id not in used:
            work.note(Topic.UNCONFIRMED, f"subnet {subnet.id} ({subnet.cidr})", dumped("subnet", subnet.id))
    routed = {each["ip"] for each in evidence.on_routers}
    for floating in neutron.rows(schema.FloatingIp):
        if floating.floating_ip_address not in routed:
            work.note(
                Topic.UNCONFIRMED, f"floating IP {floating.id}, which leads nowhere", dumped("floatingip", floating.id)
            )


def _of_cinder(work: Work) -> None:
    volumes = (fact for fact in work.evidence.volumes.values() if fact.reported)
    stored = {word.partition(",")[0] for fact in volumes for word in gathered(fact, "snapshots")}
    for snapshot in work.databases.one("cinder").current(schema.Snapshot):
        if snapshot.id not in stored:
            work.note(
                Topic.UNCONFIRMED,
                f"snapshot {snapshot.id} of volume {snapshot.volume_id}",
                dumped("snapshot", snapshot.id),
            )
