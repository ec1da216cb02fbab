"""An estate's rows in neutron's database."""

import json

from benchmarks.recovery.estate import derived

REVISION = 1  # Of every resource, here and in OVN.
DNS_SERVER = "192.0.2.53"
OVS_DETAILS = {"connectivity": "l2", "port_filter": True, "ovs_hybrid_plug": False}
OVS_DETAILS |= {"datapath_type": "netdev", "bridge_name": "br-int"}
_OVN_TYPES = {"securitygroups": "security_groups", "securitygrouprules": "security_group_rules"}


def tables(estate):
    """As in `compute_rows`. The pattern is always the table's first row."""
    projects, networks, ports = estate.projects, estate.networks, estate.ports
    plugged = [port for port in ports if port.host]
    ipam = {network: derived(network.id, "ipam") for network in networks}
    tunnel, driver = ("geneve", "ovn") if estate.has_ovn else ("vxlan", "openvswitch")
    bound = {} if estate.has_ovn else {"vif_details": json.dumps(OVS_DETAILS)}
    rows = {
        "standardattributes": (
            {"id": each.number, "resource_type": kind, "description": "", "revision_number": REVISION}
            | dict.fromkeys(("created_at", "updated_at"), "2027-01-01 00:00:00")
            for kind, each in _resources(estate)
        ),
        "ovn_revision_numbers": _revisions(estate),
        "networks": (_owned(each, each.project, name=f"net-{each.number}", mtu=each.mtu) for each in networks),
        "networksecuritybindings": ({"network_id": each.id} for each in networks),
        "networksegments": (_segment(each, tunnel) for each in networks),
        f"ml2_{tunnel}_allocations": ({f"{tunnel}_vni": each.number, "allocated": 1} for each in networks[1:]),
        "ml2_flat_allocations": [{"physical_network": "public"}],
        "externalnetworks": [{"network_id": estate.public.id}],
        "networkrbacs": [
            {
                "id": derived(estate.public.id, "rbac"),
                "object_id": estate.public.id,
                "project_id": estate.public.project,
            }
        ],
        "subnets": map(_subnet, networks),
        "dnsnameservers": ({"address": DNS_SERVER, "subnet_id": each.subnet.id, "order": 0} for each in networks[1:]),
        "ipallocationpools": (_pool(each) | {"subnet_id": each.subnet.id} for each in networks),
        "ipamsubnets": ({"id": ipam[each], "neutron_subnet_id": each.subnet.id} for each in networks),
        "ipamallocationpools": (_pool(each) | {"ipam_subnet_id": ipam[each]} for each in networks),
        "ports": map(_port, ports),
        "portsecuritybindings": ({"port_id": port.id, "port_security_enabled": bool(port.group)} for port in ports),
        "ml2_port_bindings": (
            {"port_id": port.id, "host": port.host}
            | (bound if port.host else {"vif_type": "unbound", "vif_details": ""})
            for port in ports
        ),
        "ml2_port_binding_levels": (
            {"port_id": port.id, "host": port.host, "driver": driver, "segment_id": port.network.segment.id}
            for port in plugged
        ),
        "ipallocations": (
            {"port_id": port.id, "ip_address": ip, "subnet_id": port.network.subnet.id, "network_id": port.network.id}
            for port in ports
            for ip in port.ips
        ),
        "ipamallocations": (
            {"ip_address": ip, "ipam_subnet_id": ipam[port.network]} for port in ports for ip in port.ips
        ),
        "securitygroups": (_owned(each.group, each.id) for each in projects),
        "default_security_group": ({"project_id": each.id, "security_group_id": each.group.id} for each in projects),
        "securitygrouprules": (_rule(project, rule) for project in projects for rule in project.rules),
        "securitygroupportbindings": (
            {"port_id": port.id, "security_group_id": port.group} for port in plugged if port.group
        ),
        "routers": (_owned(each.router, each.id, gw_port_id=each.router_ports[0].id) for each in projects),
        "router_extra_attributes": ({"router_id": each.router.id, "ha": estate.has_ovn} for each in projects),
        "providerresourceassociations": ({"resource_id": each.router.id} for each in projects),
        "routerports": (
            {"router_id": port.device, "port_id": port.id, "port_type": port.owner}
            for project in projects
            for port in project.router_ports
        ),
        "floatingips": (_floating(vm) for vm in estate.vms if vm.floating),
    }
    if not estate.has_ovn:
        del rows["ovn_revision_numbers"], rows["providerresourceassociations"]
    return {f"neutron.{table}": ("", each) for table, each in rows.items()}


def _resources(estate):
    for network in estate.networks:
        yield from (("networks", network), ("subnets", network.subnet), ("networksegments", network.segment))
    for project in estate.projects:
        yield from (("securitygroups", project.group), ("routers", project.router))
        yield from (("securitygrouprules", rule) for rule in project.rules)
    yield from (("ports", port) for port in estate.ports)
    yield from (("floatingips", vm.floating) for vm in estate.vms if vm.floating)


def _revisions(estate):
    routed = (("router_ports", port) for project in estate.projects for port in project.router_ports)
    for kind, each in (*_resources(estate), *routed):
        if kind != "networksegments" and getattr(each, "owner", "") != "network:floatingip":
            about = {"resource_uuid": each.id, "resource_type": _OVN_TYPES.get(kind, kind)}
            yield about | {"standard_attr_id": each.number, "revision_number": REVISION}


def _owned(resource, project, **columns):
    return {"project_id": project, "id": resource.id, "standard_attr_id": resource.number} | columns


def _segment(network, tunnel):
    row = {"id": network.segment.id, "network_id": network.id, "standard_attr_id": network.segment.number}
    flat = {"network_type": "flat", "physical_network": "public", "segmentation_id": None}
    return row | (flat if network.is_public else {"network_type": tunnel, "segmentation_id": network.number})


def _subnet(network):
    row = _owned(network.subnet, network.project, network_id=network.id)
    return row | {"cidr": network.cidr, "gateway_ip": network.gateway, "enable_dhcp": not network.is_public}


def _pool(network):
    prefix = network.prefix
    return {"id": derived(network.id, "pool"), "first_ip": f"{prefix}.0.2", "last_ip": f"{prefix}.255.254"}


def _port(port):
    row = _owned(port, port.project, network_id=port.network.id, mac_address=port.mac)
    status = {"network:floatingip": "N/A", "network:distributed": "DOWN"}.get(port.owner, "ACTIVE")
    return row | {"device_id": port.device, "device_owner": port.owner, "status": status}


def _rule(project, rule):
    row = _owned(rule, project.id, security_group_id=project.group.id, direction=rule.direction)
    row |= {"ethertype": f"IPv{rule.version}", "remote_group_id": project.group.id if rule.is_from_members else None}
    return row | {"protocol": rule.tcp_port and "tcp", "port_range_min": rule.tcp_port, "port_range_max": rule.tcp_port}


def _floating(vm):
    outer, inner = vm.floating.port, vm.ports[0]
    row = _owned(vm.floating, vm.project.id, router_id=vm.project.router.id)
    row |= {"floating_ip_address": outer.ips[0], "floating_network_id": outer.network.id, "floating_port_id": outer.id}
    return row | {"fixed_port_id": inner.id, "fixed_ip_address": inner.ips[0]}
