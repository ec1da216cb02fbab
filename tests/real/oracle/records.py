"""All that OpenStack's APIs list, and the differences between two such listings that a report fails to name."""

import json
import re
from collections import Counter, defaultdict

from tests.openstack.samples import section
from tests.real.oracle.report import warnings

LISTS = {
    "server": ("compute", "/servers/detail?all_tenants=1"),
    "volume": ("volumev3", "/volumes/detail?all_tenants=1"),
    "snapshot": ("volumev3", "/snapshots/detail?all_tenants=1"),
    **{kind: ("network", f"/{kind}s") for kind in ("network", "subnet", "port", "security-group")},
    **{kind: ("network", f"/{kind}s") for kind in ("router", "floatingip")},
}
# These may differ unnamed: an old value destroys no data, exposes no VM and changes nothing that runs.
HARMLESS = {
    "labels": "name description tags metadata OS-EXT-SRV-ATTR:hostname",
    "times and counters": "created updated created_at updated_at OS-SRV-USG:launched_at revision_number progress",
    "history": "OS-EXT-SRV-ATTR:reservation_id volume.user_id snapshot.user_id",
    "for later requests": "volume_image_metadata bootable",
    "compared by their effect, on rules and flows": "port.member_of",
}
_HARMLESS = {field for fields in HARMLESS.values() for field in fields.split()}
_RULE = ("direction", "ethertype", "protocol", "port_range_min", "port_range_max", "remote_ip_prefix")
_DOOMED = "delete_on_termination"  # Also harmless once it is cleared.
_MAC, _TYPE = "OS-EXT-IPS-MAC:mac_addr", "OS-EXT-IPS:type"
_HOST = "OS-EXT-SRV-ATTR:host"
_OWNER = ("project_id", "tenant_id")
_GROUPS = "Security groups as such"
_PROTOCOLS = {"6": "tcp", "17": "udp"}


def listing(cloud):
    """{(kind, id): fields}"""
    found = {(kind, row["id"]): row for kind, where in LISTS.items() for row in cloud.api.get(*where)}
    rules = {
        group: [_rule(rule) for rule in row["security_group_rules"]]
        for (kind, group), row in found.items()
        if kind == "security-group"
    }
    # By name, since on Zed a newer hypervisor keeps its id nowhere.
    providers = {each["uuid"]: each["name"] for each in cloud.api.get("placement", "/resource_providers")}
    providers = providers if cloud.release.name == "zed" else {}
    ways, groups = _ways_to_an_address(cloud), _groups_by_name(found)
    for (kind, resource), row in found.items():
        if kind == "server":
            row["uses_dhcp"] = ways[resource]
            listed = (groups[resource, each["name"]] or [each["name"]] for each in row.get("security_groups", ()))
            row["security_groups"] = [ids.pop() for ids in listed]
            row["addresses"] = [each for network in row["addresses"].values() for each in network]  # Keyed by names.
            for volume in row["os-extended-volumes:volumes_attached"]:
                found["volume", volume["id"]][_DOOMED] = volume.pop(_DOOMED)
            taken = cloud.api.request("GET", "placement", f"/allocations/{resource}")[1]["allocations"]
            row["allocations"] = {
                providers.get(provider, provider): each["resources"] for provider, each in taken.items()
            }
        elif kind == "volume":
            row["attachments"] = [[each[name] for name in ("server_id", "host_name")] for each in row["attachments"]]
        elif kind == "network":
            row |= {flag: bool(row.get(flag)) for flag in ("qinq", "vlan_transparent")}  # Unset is off.
        elif kind == "floatingip" and row["port_details"]:
            del row["port_details"]["status"]  # It is compared on the port.
        elif kind == "security-group":
            row["security_group_rules"] = rules[resource]
        elif kind == "port":  # Open vSwitch shows what a port's groups pass, and not which groups those are.
            row["binding:profile"].pop("os_vif_delegation", None)  # Left over from a migration.
            if policy := row.get("qos_policy_id"):  # Likewise, OVN shows its limits.
                limits = cloud.api.get("network", f"/qos/policies/{policy}")["rules"]
                row["qos_policy_id"] = [[each["direction"], each["max_kbps"]] for each in limits] or None
            row["member_of"] = row["security_groups"]
            row["security_groups"] = list({rule for group in row["security_groups"] for rule in rules[group]})
    return {key: _in_order(row) for key, row in found.items()}


def _groups_by_name(found):
    """By VM and name, the ids of its ports' groups. nova lists only names, which are compared on the groups."""
    groups = defaultdict(list)
    for port in (row for (kind, _), row in found.items() if kind == "port"):
        for group in port["security_groups"]:
            groups[port["device_id"], found["security-group", group]["name"] or group].append(group)
    return groups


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
    words = (str(rule[name]) for name in (*_RULE, "remote_group_id"))
    return " ".join(_PROTOCOLS.get(word, word) for word in words)


def _in_order(value):
    if isinstance(value, dict):
        return {key: _in_order(value[key]) for key in sorted(value) if key != "links"}
    return sorted(map(_in_order, value), key=str) if isinstance(value, list) else value


def caught_up(lost, now, up):
    """The lost records, with each copy that lagged behind its source as in `now`, if that agrees with the source.

    A port's status is a copy of whether it is among those `up` on a switch. nova's floating IPs are neutron's.
    """
    found = dict(lost)
    for key in lost.keys() & now.keys():
        (kind, resource), row, sourced = key, lost[key], {}
        if kind == "port" and (resource in up or row["device_owner"].startswith("compute:")):
            sourced = {"status": "ACTIVE" if resource in up else "DOWN"}
        elif kind == "server":
            fixed = [each for each in row["addresses"] if each[_TYPE] == "fixed"]
            floating = [
                {_MAC: port["mac_address"], _TYPE: "floating", "addr": each["floating_ip_address"], "version": 4}
                for each in lost.values()
                if (port := each.get("port_details")) and port["device_id"] == resource
            ]
            sourced = {"addresses": _in_order(fixed + floating)}
        found[key] = row | {field: value for field, value in sourced.items() if now[key][field] == value}
    return found


def admitted(listed, port):
    """The addresses that a listing's port admits as members of a group."""
    groups = {rule.split()[-1] for rule in listed["port", port]["security_groups"]}
    members = (row for (kind, _), row in listed.items() if kind == "port" and groups.intersection(row["member_of"]))
    return {each["ip_address"] for row in members for each in row["fixed_ips"] + row["allowed_address_pairs"]}


def _other_names(kind, row, lost, dumped):
    """For a lost or extra resource. If neither the dump nor a machine has its id, only its kind can be named."""
    if row.get("device_owner") == "network:floatingip":  # A part of its floating IP.
        floating = lost.get(("floatingip", row["device_id"]), {})
        return [row["device_id"], *_other_names("floatingip", floating, lost, dumped)]
    if (kind, row.get("id")) not in lost.keys() - dumped.keys():
        return []
    if kind == "port":
        return [
            f" {each['ip_address']} in network {row['network_id']}" for each in row["fixed_ips"] if not row["device_id"]
        ]
    if kind == "floatingip" and not row["port_id"]:
        return ["Floating IPs that lead nowhere"]
    return [_GROUPS] * (kind == "security-group")


def _is_only_behind(lost, now, dumped):
    """Whether a VM lacks only groups that it has joined since the dump, and has only those besides that it has left."""
    lost, now, dumped = (Counter(row.get("security_groups", ())) for row in (lost, now, dumped))
    return lost - now <= lost - dumped and now - lost <= dumped - lost


def _without_former_ports(vm, lost, now, reports):
    """The VM's fields, less what it gets from each port that has left it indeed, and that its lock names so."""
    locks = "".join(line for report in reports for line in section(report, "VMs locked") if vm in line)
    named = (("port", port) for port in re.findall(r"port (\S+) seems to have left it", locks))
    former = [now[key] for key in named if key in now and lost.get(key, {}).get("device_id") != vm]
    kept = [row for (kind, _), row in now.items() if kind == "port" and row["device_id"] == vm and row not in former]

    def ranges(ports):
        return {now["subnet", each["subnet_id"]]["cidr"] for port in ports for each in port["fixed_ips"]}

    row, macs = now["server", vm], {port["mac_address"] for port in former}
    groups = Counter(row["security_groups"]) - Counter(group for port in former for group in port["member_of"])
    return {
        "addresses": [each for each in row["addresses"] if each[_MAC] not in macs],
        "security_groups": sorted(groups.elements()),
        "uses_dhcp": {cidr: way for cidr, way in row["uses_dhcp"].items() if cidr not in ranges(former) - ranges(kept)},
    }


def differences(lost, now, dumped, reports):
    """Each with its kind, the words by which a report may name it, and the fields of which the line must speak."""
    for kind, resource in sorted(lost.keys() | now.keys()):
        old, new, backed_up = lost.get((kind, resource)), now.get((kind, resource)), dumped.get((kind, resource), {})
        row = old or new
        about = f"{kind} {resource} ({row.get('name') or row.get('device_owner')})"
        if not (old and new):
            # Of a port that is on no host, only DHCP knows, and by its MAC.
            names = {resource, row.get("mac_address", resource), *_other_names(kind, row, lost, dumped)}
            fate = "lost" if old else "extra"
            yield f"{about} is {fate}", kind, names, {fate}
            continue
        for field in sorted((old.keys() | new.keys()) - ({_DOOMED} if not new.get(_DOOMED) else set())):
            if old.get(field) == new.get(field) or not _HARMLESS.isdisjoint((field, f"{kind}.{field}")):
                continue
            names, fields = {resource}, {field}
            if field in backed_up and new.get(field) == backed_up[field]:
                fields.add("dumped")
            if kind == "server" and _without_former_ports(resource, lost, now, reports).get(field, ...) == old.get(
                field
            ):
                fields.add("former-port")
            if field in _OWNER and (kind == "subnet" or row.get("device_owner", "").startswith("network:")):
                names.add(row["network_id"])  # These take their owner from their network.
            elif (kind, field) == ("server", "security_groups") and _is_only_behind(old, new, backed_up):
                names.add(_GROUPS)  # Only their names. What they pass is compared on the VM's ports.
            elif (kind, field) == ("network", "subnets") and new[field] == [
                each for each in old[field] if ("subnet", each) in now
            ]:
                names |= set(old[field]) - set(new[field])  # Each is also lost by itself, and must be named so.
                fields.add("lost-subnet")
            elif field == "OS-EXT-STS:power_state" and new[field] == 0 and new[_HOST] != old[_HOST]:
                fields.add("no-state")
            elif (kind, field) == ("server", "host_status"):
                names = {f"  {new[_HOST]}"}
            elif field == "attachments" and new[field] == backed_up.get(field, []):
                names |= {vm for vm, _ in old[field] + new[field]}
            elif kind == "server" and old["locked"] and not backed_up.get("locked"):
                names.add("Owners' locks")
            yield f"{about}: {field} was {old.get(field)}, and is {new.get(field)}", kind, names, fields


def unnamed(lost, now, dumped, *reports):
    said, silent = warnings(*reports), []
    for difference, kind, names, fields in differences(lost, now, dumped, reports):
        lines = (line for line, of, covered in said if of == kind and fields & covered)
        is_named = any(name in line for line in lines for name in names)
        print("named:" if is_named else "UNNAMED:", difference)
        silent += [difference] * (not is_named)
    return silent
