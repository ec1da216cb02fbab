"""All that OpenStack's APIs list, with each field under the name that report.json gives it."""

import json

LISTS = {
    "server": ("compute", "/servers/detail?all_tenants=1"),
    "volume": ("volumev3", "/volumes/detail?all_tenants=1"),
    "snapshot": ("volumev3", "/snapshots/detail?all_tenants=1"),
    **{kind: ("network", f"/{kind}s") for kind in ("network", "subnet", "port", "security-group")},
    **{kind: ("network", f"/{kind}s") for kind in ("router", "floatingip")},
}
RULE = ("direction", "ethertype", "protocol", "port_range_min", "port_range_max", "remote_ip_prefix", "remote_group_id")
_PROTOCOLS = {"6": "tcp", "17": "udp"}
# An API works these out, as it answers, from another field or resource that is listed.
_VIEWS = {
    "server": ("status", "host_status", "security_groups"),
    "network": ("subnets",),
    "floatingip": ("port_details",),
    "volume": ("volume_type_id",),
}


def listing(cloud):
    """{(kind, id): fields}"""
    found = {(kind, row["id"]): _renamed(row) for kind, where in LISTS.items() for row in cloud.api.get(*where)}
    # By name, since on Zed a newer hypervisor keeps its id nowhere.
    providers = {each["uuid"]: each["name"] for each in cloud.api.get("placement", "/resource_providers")}
    providers = providers if cloud.release.name == "zed" else {}
    ways = _ways_to_an_address(cloud)
    for (kind, resource), row in list(found.items()):
        for view in _VIEWS.get(kind, ()):
            row.pop(view, None)
        if kind == "server":
            row["uses_dhcp"] = ways[resource]
            cards = (each for network in row["addresses"].values() for each in network)  # Those are keyed by names.
            row["addresses"] = [[each["OS-EXT-IPS-MAC:mac_addr"], each["addr"]] for each in cards]
            for volume in row.pop("volumes_attached"):
                _attachment(found, volume["id"], resource)["delete_on_termination"] = volume["delete_on_termination"]
            taken = cloud.api.request("GET", "placement", f"/allocations/{resource}")[1]["allocations"]
            row["allocations"] = {providers.get(of, of): each["resources"] for of, each in taken.items()}
        elif kind == "volume":
            for each in row.pop("attachments"):
                _attachment(found, resource, each["server_id"])["host"].append(each["host_name"])
        elif kind == "network":
            row |= {flag: bool(row.get(flag)) for flag in ("qinq", "vlan_transparent")}  # Unset is off.
        elif kind == "subnet":
            row["allocation_pools"] = [[pool["start"], pool["end"]] for pool in row["allocation_pools"]]
        elif kind == "router":
            gateways = list(filter(None, (row["external_gateway_info"], *row.get("external_gateways", ()))))
            row["enable_snat"] = any([gateway.pop("enable_snat", False) for gateway in gateways])  # noqa: C419
        elif kind == "security-group":
            row["rules"] = {_rule(rule): rule["id"] for rule in row.pop("security_group_rules")}
        elif kind == "port" and row["device_owner"] == "network:floatingip":  # It is a part of its floating IP.
            found["floatingip", row["device_id"]]["floating_port_id"] = found.pop((kind, resource))["id"]
        elif kind == "port":
            _simplify_port(cloud, row)
    for service in cloud.api.get("compute", "/os-services?binary=nova-compute"):
        found["service", service["host"]] = {name: service[name] for name in ("status", "forced_down")}
    return {key: in_order(row) for key, row in found.items()}


def _attachment(found, volume, vm):
    """It has a host for each of cinder's records, and a flag if nova has one."""
    return found.setdefault(("attachment", f"{volume}/{vm}"), {"host": []})


def _renamed(row):
    return {name.rpartition(":")[2].replace("tenant_id", "project_id"): value for name, value in row.items()}


def _simplify_port(cloud, row):
    row["profile"].pop("os_vif_delegation", None)  # Left over from a migration.
    pairs = (f"{each['ip_address']} {each['mac_address']}" for each in row["allowed_address_pairs"])
    row["allowed_address_pairs"] = [pair.removesuffix(f" {row['mac_address']}") for pair in pairs]
    if policy := row.get("qos_policy_id"):  # OVN shows a port's limits, and not which policy gives them.
        limits = cloud.api.get("network", f"/qos/policies/{policy}")["rules"]
        row["qos_policy_id"] = [[each["direction"], each["max_kbps"]] for each in limits] or None


def _ways_to_an_address(cloud):
    """By VM and subnet, whether nova's metadata tells the guest to use DHCP. No API lists that."""
    cells = [name for name in cloud.lost_databases if name.startswith("nova") and name != "nova_api"]
    caches = (cloud.database.rows("instance_uuid, network_info", f"FROM {cell}.instance_info_caches") for cell in cells)
    return {
        vm: {
            subnet["cidr"]: bool(subnet["meta"].get("dhcp_server") or subnet["meta"].get("enable_dhcp"))
            for card in json.loads(cards or "[]")
            for subnet in card["network"]["subnets"]
        }
        for rows in caches
        for vm, cards in rows
    }


def _rule(rule):
    words = (str(rule[name] or "-") for name in RULE)
    return " ".join(_PROTOCOLS.get(word, word) for word in words)


def in_order(value):
    if isinstance(value, dict):
        return {key: in_order(value[key]) for key in sorted(value) if key != "links"}
    return sorted(map(in_order, value), key=str) if isinstance(value, list) else value


def of_kind(listed, kind):
    return {resource: row for (of, resource), row in listed.items() if of == kind}


def fixed_ips(port):
    return {each["ip_address"] for each in port["fixed_ips"]}
