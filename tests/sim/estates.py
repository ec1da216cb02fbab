"""Small clouds. Subnet `wide` has a registrar, `near` reaches one rack, `flat` has neither, and in `loose` VMs are
still born behind the store's back."""

from rollcall.model.tables import make_row, row_fields
from tests.sim.truth import merged, rows, vm_rows

SUBNETS = {"wide": ("", "sw1"), "near": ("r2", ""), "flat": ("", ""), "loose": ("", "")}
VOLUMES = ("v1", "v2", "v3", "shared")


def bare(hypervisors=3, vcpus=8):
    """hv1 and hv2 are in rack r1 with the storage node, hv3 in r2; further ones alternate."""
    racks = {f"hv{n}": "r2" if n > 2 and n % 2 else "r1" for n in range(1, hypervisors + 1)}
    size = {"kind": "hypervisor", "vcpus": vcpus, "ram_mb": 1024 * vcpus}
    return rows(
        hosts=[{"host": host, "rack": rack, **size} for host, rack in racks.items()]
        + [{"host": f"sw{n}", "kind": "switch", "rack": f"r{n}"} for n in (1, 2)]
        + [{"host": "st1", "kind": "storage", "rack": "r1"}],
        links=[{"host": f"sw{rack[1]}", "peer": host} for host, rack in racks.items()],
        subnets=[
            {"subnet": name, "network": name, "cidr": "10.0.0.0/28", "racks": reach, "registrar": registrar}
            for name, (reach, registrar) in SUBNETS.items()
        ],
        volumes=[{"volume": name, "host": "st1", "multiattach": name == "shared"} for name in VOLUMES],
    )


def guest(vm, host, subnet="", ip="", volume="", **more):
    """A VM with the binding and the export that it needs."""
    binding = [{"subnet": subnet, "ip": ip, "port": f"{vm}-port", "host": "sw1"}] if subnet == "wide" else []
    export = [{"volume": volume, "host": "st1", "client": host}] if volume else []
    return merged(vm_rows(vm, host, subnet, ip, volume, **more), rows(ips=binding, exports=export))


def backup_of(*parts):
    backup = {table: listed for table, listed in merged(*parts).items() if table not in ("links", "exports")}
    return backup | {"ips": sorted({(*row[:3], "", *row[4:]) for row in backup.get("ips", ())})}


def changed(tables, table, key, **fields):
    """The tables with other values in one row."""
    return tables | {
        table: [make_row(table, row_fields(table, row) | fields) if row[0] == key else row for row in tables[table]]
    }


def uncabled(tables, *ends):
    """The tables without the cables of these switches or hosts."""
    return tables | {"links": [row for row in tables["links"] if not {*row[:2]} & {*ends}]}


def unlisted(tables, host):
    return tables | {"hosts": [row for row in tables["hosts"] if row[0] != host]}


def router(host, subnet, ip):
    """A second switch in rack r2, with a port of its own."""
    port = {"port": f"{host}-port", "host": host}
    return rows(
        hosts=[{"host": host, "kind": "switch", "rack": "r2"}], ports=[port], ips=[port | {"subnet": subnet, "ip": ip}]
    )


def _places(random, live, kinds):
    """The hosts and cables, the backup's idea of them, and the host that this makes hard to find."""
    old, hypervisors = live, [row for row in live["hosts"] if row[1] == "hypervisor"]
    host, _, rack, *_ = random.choice(hypervisors)
    if "uncabled" in kinds:
        live = uncabled(live, *random.choice([["sw1"], ["sw2"], ["sw1", "sw2"]]))
    if "unlisted" in kinds:  # A rack with no cables may hide it. One whose list left it out could not be told.
        return uncabled(live, *random.choice([[], [f"sw{rack[1]}"]])), unlisted(old, host), host
    if "moved" in kinds:
        old = changed(old, "hosts", "hv3", rack="r1")
        return uncabled(live, *random.choice([[], ["hv3"]] if "uncabled" not in kinds else [[]])), old, "hv3"
    if "moved-switch" in kinds and "uncabled" not in kinds:
        added, cable = router("sw3", "near", "10.0.0.1"), [{"host": "sw2", "peer": "sw3"}] * random.randint(0, 1)
        old = changed(merged(old, {"hosts": added["hosts"]}), "hosts", "sw3", rack="r1")
        return merged(live, added, rows(links=cable)), old, "sw3"
    return live, old, ""


def _subnets(random, live, old, kinds):
    if "stretched" in kinds:
        live = changed(live, "subnets", "near", racks="r1 r2")
    if "recreated" in kinds:
        old = changed(old, "subnets", random.choice(["flat", "wide"]), subnet="former")
    for subnet in ("wide", "flat") if "pools" in kinds else ():
        pools, gateway = {"allocation_pools": "10.0.0.1-10.0.0.3 10.0.0.6-10.0.0.12"}, {"gateway_ip": "10.0.0.1"}
        live, old = (changed(tables, "subnets", subnet, **pools) for tables in (live, old))
        old = changed(old, "subnets", subnet, **gateway) if subnet == "flat" or random.random() < 0.5 else old
        if random.random() < 0.5 and (subnet == "wide" or "recreated" not in kinds):
            live = changed(live, "subnets", subnet, **gateway)
    return live, old


def drawn(random, hypervisors, vms, kinds=()):
    """The data plane, a backup that is stale in every way, and a host that is hard to find, if there is one."""
    base, old, hard = _places(random, bare(hypervisors), kinds)
    base, old = _subnets(random, base, old, kinds)
    for host in [row[0] for row in base["hosts"] if row[1] == "hypervisor" and "libvirt" in kinds]:
        base, old = (changed(tables, "hosts", host, migrations="overlap") for tables in (base, old))
    for host in [row[0] for row in base["hosts"] if row[1] == "hypervisor" and "replugged" in kinds]:
        base = changed(base, "hosts", host, starts="last")
    reach, listed = {row[0]: row[3].split() for row in base["subnets"]}, {row[0] for row in old["subnets"]}
    live, old = [base], [old]
    volumes = ["v1", "v2", "shared", "shared", "", "", "", "", "", "", "", ""]
    volumes = list(filter(None, volumes)) if "volumes" in kinds else volumes
    random.shuffle(volumes)
    taken = dict.fromkeys(SUBNETS, 1)
    for number in range(vms):
        subnet = random.choice(["near"] if "narrow" in kinds else ["wide", "near", "flat", "flat"])
        taken[subnet] += 1
        hosts = [row[0] for row in base["hosts"] if row[1] == "hypervisor" and row[2] in (reach[subnet] or row)]
        vm, terms = f"vm{number}", (subnet, f"10.0.0.{taken[subnet]}", volumes.pop())
        fate = random.choice(["same", "moved", "born", "born", "deleted"] if subnet in listed else ["born"])
        fate = "same" if "doubled" in kinds and subnet in listed else fate
        host = random.choice(hosts)
        if fate != "deleted":
            live.append(guest(vm, host, *terms))
        elif "traces" in kinds:
            left = guest(vm, host, *terms)
            live.append({"exports": left.get("exports", []), "ips": [row for row in left["ips"] if row[3] == "sw1"]})
        if fate != "born":
            old.append(guest(vm, host if fate == "same" else random.choice(hosts), *terms))
        if fate == "same" and len(hosts) > 1 and (random.random() < 0.3 or "doubled" in kinds):
            live.append(guest(vm, random.choice([each for each in hosts if each != host]), *terms))
    return merged(*live), backup_of(*old) if hard or random.random() < 0.85 else {}, hard
