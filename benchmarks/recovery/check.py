"""Compares the restored databases with the estate. It uses none of Rollcall's code."""

import json
from collections import defaultdict
from dataclasses import replace
from functools import partial

_ADDRESSES = "neutron.ipallocations a JOIN neutron.ports p ON p.id = port_id"
_NEW_VM = "SELECT uuid, vm_state FROM nova.instances WHERE display_name = 'new'"


def wrong_answers(database, then, now):
    """A line for each kind of record that differs. What only the backup has must be kept, and out of use.

    A VM that is on a dark host, or has stopped since the backup and so may have gone to one, is in doubt. It must be
    locked if the databases have it, and none of its addresses may be free."""
    rows, now = partial(_rows, database), now if now.has_ovn else _as_hosts_show_it(then, now)
    gone = {vm.id: vm for vm in then.vms}
    for vm in now.vms:
        gone.pop(vm.id, None)
    stopped = {(vm.id, vm.host) for vm in then.vms if not vm.is_running}
    may_have_left = [vm for vm in now.vms if now.dark and not vm.is_running and (vm.id, vm.host) not in stopped]
    hidden = [vm for vm in now.vms if vm.host in now.dark] + may_have_left
    dark = {vm.id for vm in (*hidden, *(vm for vm in gone.values() if vm.host in now.dark))}
    dark |= {vm.volume.id for vm in (*now.vms, *gone.values()) if vm.id in dark and vm.volume}
    others = gone.keys() | {vm for vm, _ in rows(_NEW_VM)}
    found = {
        what: ({row for row in rows(query) if row[0] not in others}, truth)
        for what, (query, truth) in (_live(now) if now.has_ovn else _live_without_ovn(now)).items()
    }
    caches = rows("SELECT instance_uuid, network_info FROM nova.instance_info_caches")
    found["nova's cached addresses"] = (
        {(vm, *address) for vm, cache in caches if vm not in others for address in _cached(cache)},
        ((vm.id, *address) for vm in now.vms for address in _of_cards(vm)),
    )
    found["locked VMs"] = (
        rows("SELECT uuid, vm_state FROM nova.instances WHERE locked AND NOT deleted"),
        ((vm, "error") for vm in gone),
    )
    found["volumes"] = (
        rows("SELECT id, project_id, host, status FROM cinder.volumes WHERE NOT deleted"),
        (
            (vm.volume.id, vm.project.id, f"{vm.volume.node.name}@ceph#ceph", status)
            for vms, status in ((now.vms, "in-use"), (gone.values(), "maintenance"))
            for vm in vms
            if vm.volume
        ),
    )
    for what, (restored, truth) in found.items():
        truth, restored = ({tuple(map(str, row)) for row in side if row[0] not in dark} for side in (truth, restored))
        for how, odd in (("lack", truth - restored), ("wrongly have", restored - truth)):
            if odd:
                yield f"the {what} {how} {len(odd):,} rows of {len(truth):,}, such as {min(odd)}"
    if not now.has_ovn:
        yield from _wrong_firewalls(rows, now, dark)
    if unsafe := dark & {vm for (vm,) in rows("SELECT uuid FROM nova.instances WHERE deleted OR NOT locked")}:
        yield f"{len(unsafe):,} VMs in doubt are deleted or not locked, such as {min(unsafe)}"
    theirs = {(port.network.id, ip) for vm in hidden for port in vm.ports for ip in port.ips}
    if free := theirs - rows("SELECT network_id, ip_address FROM neutron.ipallocations"):
        yield f"{len(free):,} addresses of VMs in doubt are free, such as {min(free)}"


def _as_hosts_show_it(then, now):
    """Without OVN, newer routers and floating IPs are not restored."""
    old = {each.id for each in (*then.projects, *then.vms)}
    projects = [each if each.id in old else replace(each, router_ports=[]) for each in now.projects]
    return replace(now, projects=projects, vms=[vm if vm.id in old else replace(vm, floating=None) for vm in now.vms])


def _live_without_ovn(now):
    """No host shows the id of a group or a rule. Stand-in ports have the addresses of VMs in doubt, and a range that
    is withheld as a whole has another name for its allocator."""
    queries = _live(now)
    del queries["rules"]
    queries["bound ports"] = (
        "SELECT device_id, id, host, admin_state_up FROM neutron.ports "
        "JOIN neutron.ml2_port_bindings ON port_id = id AND host != ''",
        ((port.device, port.id, port.host, 1) for port in now.ports if port.host),
    )
    queries["addresses"] = (
        f"SELECT STRAIGHT_JOIN device_id, p.id, mac_address, subnet_id, a.ip_address FROM {_ADDRESSES} "
        "JOIN (SELECT DISTINCT n.id AS subnet, s.id FROM neutron.subnets n JOIN neutron.ipamsubnets s "
        "ON SUBSTR(n.id, 9) = SUBSTR(neutron_subnet_id, 9)) s ON subnet = subnet_id "
        "JOIN neutron.ipamallocations i ON ipam_subnet_id = s.id AND i.ip_address = a.ip_address "
        "WHERE device_owner NOT IN ('network:floatingip', 'rollcall_withheld')",
        queries["addresses"][1],
    )
    return queries


def _wrong_firewalls(rows, now, dark):
    """Each running port must pass just what its project's rules do. No port has an address of IPv6."""
    groups, members, rules, own = (defaultdict(set) for _ in range(4))
    for port, group in rows("SELECT port_id, security_group_id FROM neutron.securitygroupportbindings"):
        groups[port].add(group)
    for port, ip in rows("SELECT port_id, ip_address FROM neutron.ipallocations"):
        for group in groups.get(port, ()):
            members[group].add(ip)
    columns = "security_group_id, direction, ethertype, port_range_min, remote_group_id, remote_ip_prefix"
    for group, *rule in rows(f"SELECT {columns} FROM neutron.securitygrouprules"):
        rules[group].add(tuple(rule))
    running = {}  # A port of each project and set of groups.
    for vm in now.vms:
        own[vm.project.id].update(ip for port in vm.ports for ip in port.ips)
        if vm.is_running and vm.id not in dark:
            running |= {(vm.project.id, frozenset(groups[port.id])): port.id for port in vm.ports}
    projects, wrong = {each.id: each for each in now.projects}, []
    for (project, its), port in running.items():
        passed = set()
        for *what, group, prefix in set().union(*(rules[group] for group in its)):
            remotes = members[group] if group != "NULL" else [prefix]
            if what[1] == "IPv4" or group == "NULL":
                passed.update((*what, remote.removesuffix("/32")) for remote in remotes)
        truth = {
            (rule.direction, f"IPv{rule.version}", str(rule.tcp_port or "NULL"), remote)
            for rule in projects[project].rules
            for remote in (["NULL"] if not rule.is_from_members else own[project] if rule.version == 4 else ())
        }
        wrong += [f"{port}, as to {min(passed ^ truth)}"] if passed != truth else []
    if wrong:
        yield f"{len(wrong):,} kinds of running port of {len(running):,} pass other traffic, such as {min(wrong)}"


def wrongly_named(repair, then, now):
    """What is not restored must be named as a difference, and nothing else may be."""
    if now.has_ovn:
        return
    lines = [line for line in (repair / "differences.txt").read_text().splitlines() if not line.startswith("#")]
    print(f"The repair leaves {len(lines):,} differences, for which hosts stay held.")
    old, words = {port.id for port in then.ports}, {word for line in lines for word in line.split()}
    routers = [port for port in now.ports if port.owner.startswith(("network:router", "network:floatingip"))]
    if unnamed := {port.ips[0] for port in routers if port.id not in old} - words:
        yield f"{len(unnamed):,} addresses of newer routers and floating IPs are not named, such as {min(unnamed)}"
    dark = {name for host in now.dark for name in (host.name, host.address)}
    if others := [line for line in lines if "L3 agent" not in line and line.partition(":")[0] not in dark]:
        yield f"{len(others):,} differences are neither a router's nor a dark host's, such as {others[:5]}"


def wrong_with_the_new_vm(database, now):
    ((new, state),) = _rows(database, _NEW_VM) or {("", "on no host")}
    if state != "active":
        yield f"the new VM is {state}"
    given = _rows(database, f"SELECT a.network_id, ip_address FROM {_ADDRESSES} WHERE device_id = '{new}'")
    if not given or given & {(port.network.id, ip) for port in now.ports for ip in port.ips}:
        yield f"the new VM has no free address: {given}"


def _rows(database, query):
    return {tuple(line.split("\t")) for line in database.execute(query).splitlines()}


def _live(now):
    """Each query with its true rows. The first column is the VM, for what belongs to one."""
    vms, projects = now.vms, now.projects
    wired = [port for port in now.ports if port.owner != "network:floatingip"]
    attached = [vm for vm in vms if vm.volume]
    return {
        "VMs": (
            "SELECT uuid, display_name, i.project_id, host, vm_state, vcpus, memory_mb FROM nova.instances i "
            "JOIN nova_api.instance_mappings ON instance_uuid = uuid WHERE NOT deleted",
            ((vm.id, vm.name, vm.project.id, vm.host.name, ("stopped", "active")[vm.is_running], 1, 64) for vm in vms),
        ),
        "allocations": (
            "SELECT consumer_id, name, resource_class_id, used FROM placement.allocations "
            "JOIN placement.resource_providers p ON p.id = resource_provider_id",
            ((vm.id, vm.host.name, *each) for vm in vms for each in enumerate((1, 64, 1))),
        ),
        "bound ports": (
            "SELECT device_id, id, host, security_group_id, admin_state_up FROM neutron.ports "
            "JOIN neutron.ml2_port_bindings b ON b.port_id = id AND host != '' "
            "LEFT JOIN neutron.securitygroupportbindings g ON g.port_id = id",
            ((port.device, port.id, port.host, port.group or "NULL", 1) for port in now.ports if port.host),
        ),
        "addresses": (
            f"SELECT device_id, p.id, mac_address, subnet_id, a.ip_address FROM {_ADDRESSES} "
            "JOIN neutron.ipamsubnets s ON neutron_subnet_id = subnet_id "
            "JOIN neutron.ipamallocations i ON ipam_subnet_id = s.id AND i.ip_address = a.ip_address "
            "WHERE device_owner != 'network:floatingip'",
            ((port.device, port.id, port.mac, port.network.subnet.id, ip) for port in wired for ip in port.ips),
        ),
        "subnets": (
            "SELECT id, network_id, cidr, gateway_ip FROM neutron.subnets",
            ((each.subnet.id, each.id, each.cidr, each.gateway) for each in now.networks),
        ),
        "routers' ports": (
            "SELECT router_id, port_id FROM neutron.routerports",
            ((port.device, port.id) for project in projects for port in project.router_ports),
        ),
        "rules": (
            "SELECT id, security_group_id, direction, ethertype, port_range_min FROM neutron.securitygrouprules "
            "WHERE security_group_id IN (SELECT security_group_id FROM neutron.securitygroupportbindings "
            "JOIN neutron.ports ON id = port_id WHERE mac_address LIKE 'fa:16:3f:%')",
            (
                (rule.id, project.group.id, rule.direction, f"IPv{rule.version}", rule.tcp_port or "NULL")
                for project in projects
                for rule in project.rules
            ),
        ),
        "floating IPs": (
            "SELECT device_id, f.id, floating_ip_address, fixed_ip_address FROM neutron.floatingips f "
            "JOIN neutron.ports p ON p.id = fixed_port_id",
            ((vm.id, vm.floating.id, vm.floating.port.ips[0], vm.ports[0].ips[0]) for vm in vms if vm.floating),
        ),
        "attachments": (
            "SELECT a.instance_uuid, a.volume_id, attached_host, device_name FROM cinder.volume_attachment a "
            "JOIN nova.block_device_mapping m ON attachment_id = a.id AND m.volume_id = a.volume_id "
            "WHERE NOT a.deleted AND NOT m.deleted",
            ((vm.id, vm.volume.id, vm.host.name, "/dev/vdb") for vm in attached),
        ),
    }


def _cached(text):
    for place, card in enumerate(json.loads(text)):
        for subnet in card["network"]["subnets"]:
            for ip in subnet["ips"]:
                floating = (each["address"] for each in ip["floating_ips"])
                yield str(place), card["id"], card["address"], ip["address"], *floating


def _of_cards(vm):
    for place, port in enumerate(vm.ports):
        for ip in port.ips:
            floating = vm.floating.port.ips if vm.floating and (place, ip) == (0, port.ips[0]) else ()
            yield place, port.id, port.mac, ip, *floating
