"""When neutron's L3 agent starts, it makes its routers as the database has them.

No machine tells enough to restore a router, so each difference only stops the repair. See journal/bug-newer-routers.md.
"""

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.addresses import Addresses
from rollcall.backup.openstack.conversion import L3_AGENT
from rollcall.backup.openstack.work import Topic, Work


def compare_routers(work: Work, addresses: Addresses) -> None:
    """Comes after every address has found its port."""
    evidence, neutron = work.evidence, work.databases.one("neutron")
    owners = {port.id: port.device_id for port in neutron.rows(schema.Port)} if evidence.on_routers else {}
    floating = {ip for _, ip in addresses.routed}
    for each in evidence.on_routers:
        port, ip = each["port"], each["ip"]
        is_own = any(ip == own for _, own in addresses.of_port.get(port, ()))
        # One `fg-` port answers for the floating IPs of all its host's distributed routers.
        is_routed = ip in floating if each["device"].startswith("fg-") else (owners.get(port), ip) in addresses.routed
        if not (is_own or is_routed):
            why = f"it would remove {ip} from the router's port {port}, unless that router or floating IP is made anew"
            work.note(Topic.KEEP_STOPPED, f"{each['host']}, its L3 agent: {why}")
    if not any(agent.agent_type == L3_AGENT for agent in neutron.rows(schema.Agent)):
        return
    if released := floating - {each["ip"] for each in evidence.on_routers}:
        leased = {address.ip for address in evidence.addresses if address.mac and address.state == "unknown"}
        for ip in sorted(released if evidence.has_blind_spot else released & leased):
            why = f"it would take {ip}, which an unseen guest may have, unless that floating IP is deleted first"
            work.note(Topic.KEEP_STOPPED, f"every host with an L3 agent: {why}")
