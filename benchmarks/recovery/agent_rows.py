"""What neutron's database has besides under the Open vSwitch driver: its agents, and what each of them serves."""

import json

from benchmarks.recovery.estate import derived

_SWITCH = {
    **dict.fromkeys(("arp_responder_enabled", "enable_distributed_routing", "l2_population", "ovs_hybrid_plug"), False),
    "datapath_type": "netdev",
    "extensions": [],
    "integration_bridge": "br-int",
    "tunnel_types": ["vxlan"],
}
_DHCP = {"dhcp_driver": "neutron.agent.linux.dhcp.Dnsmasq", "dhcp_lease_duration": 86400}
_L3 = {"agent_mode": "legacy", "extensions": [], "handle_internal_only_routers": True}


def tables(estate):
    """As in `network_rows`."""
    nodes, projects = estate.network_nodes, estate.projects
    hosts = estate.hypervisors + nodes
    rows = {
        "agents": [
            *(_switch_agent(host, {"public": "br-ex"} if host in nodes else {}) for host in hosts),
            *(_agent(node, "DHCP agent", "neutron-dhcp-agent", "dhcp_agent", _DHCP) for node in nodes),
            *(_agent(node, "L3 agent", "neutron-l3-agent", "l3_agent", _L3) for node in nodes),
        ],
        "ml2_vxlan_endpoints": ({"ip_address": host.address, "udp_port": 4789, "host": host.name} for host in hosts),
        "networkdhcpagentbindings": (
            {"network_id": network.id, "dhcp_agent_id": derived(each.node.id, "DHCP agent"), "binding_index": 1}
            for each in projects
            for network in each.networks
        ),
        "routerl3agentbindings": (
            {"router_id": each.router.id, "l3_agent_id": derived(each.node.id, "L3 agent"), "binding_index": 1}
            for each in projects
        ),
    }
    return {f"neutron.{table}": ("", each) for table, each in rows.items()}


def _switch_agent(host, mappings):
    settings = _SWITCH | {"bridge_mappings": mappings, "tunneling_ip": host.address}
    return _agent(host, "Open vSwitch agent", "neutron-openvswitch-agent", "N/A", settings)


def _agent(host, kind, binary, topic, settings):
    row = {"id": derived(host.id, kind), "agent_type": kind, "binary": binary, "topic": topic, "host": host.name}
    row |= dict.fromkeys(("created_at", "started_at", "heartbeat_timestamp"), "2027-01-01 00:00:00")
    return row | {"admin_state_up": 1, "configurations": json.dumps(settings), "load": 0}
