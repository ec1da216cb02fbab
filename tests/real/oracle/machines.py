"""What runs, read from libvirt, the switches and DHCP. None of it comes from Rollcall."""

import re
from collections import defaultdict
from itertools import product
from xml.etree import ElementTree

from tests.real.cloud.scene import allowed_addresses, firewall, processes

# libvirt and nova choose these anew at each start, also with the true database.
_CHOSEN = ("metadata", "alias", "address", "seclabel", "resource", "backingStore")
_NORTHBOUND = {
    "Logical_Switch": "name",
    "Logical_Switch_Port": "name,type,addresses,port_security,enabled",
    "ACL": "direction,priority,match,action",
    "DHCP_Options": "cidr,options",
    "Logical_Router": "name,enabled",
    "Logical_Router_Port": "name,mac,networks",
    "Logical_Router_Static_Route": "ip_prefix,nexthop",
    "NAT": "type,external_ip,logical_ip",
    "QoS": "direction,match,bandwidth",
}
_LIMITED = re.compile(r'QoS [\w-]+,"(?:in|out)port == ""([\w-]+)""",')


def guests(cloud):
    return {name: processes(node) for name, node in cloud.hypervisors.items()}


def domains(cloud):
    """By VM, a line for each part of its machine."""
    found = {}
    for node in cloud.hypervisors.values():
        for vm in node.run("virsh", "-c", "qemu:///system", "list", "--all", "--uuid").split():
            xml = node.run("virsh", "-c", "qemu:///system", "dumpxml", "--inactive", vm)
            found[vm] = _parts(ElementTree.fromstring(xml))
    return found


def after_a_start(parts):
    """libvirt gives a new q35 machine one spare root port, whatever has been plugged or unplugged in the old one."""
    return {re.sub(r"^\d+(?= spare root ports$)", "1", part) for part in parts}


def _root_ports(devices):
    """Takes them out, and returns what they are."""
    used = {int(address.get("bus"), 16) for address in devices.iterfind("*/address[@type='pci']")}
    ports = devices.findall("controller[@model='pcie-root-port']")
    for port in ports:
        devices.remove(port)
    spare = sum(int(port.get("index")) not in used for port in ports)
    return {f"{len(ports) - spare} root ports in use", f"{spare} spare root ports"} if ports else set()


def _mark_watchdogs_bridge(devices):
    """Under q35, libvirt makes this bridge for any device that is not PCI Express."""
    for bridge in devices.iterfind("controller[@model='pcie-to-pci-bridge']"):
        placed = ((each.tag, address) for each in devices for address in each.iterfind("address[@type='pci']"))
        if [tag for tag, address in placed if int(address.get("bus"), 16) == int(bridge.get("index"))] == ["watchdog"]:
            bridge.set("only-for", "watchdog")


def _parts(domain):
    _mark_watchdogs_bridge(domain.find("devices"))
    root_ports = _root_ports(domain.find("devices"))
    for parent in domain.iter():
        parent[:] = [child for child in parent if child.tag not in _CHOSEN]
    devices = domain.find("devices")
    domain.remove(devices)
    # nova records a VM's input bus after its first start, and from then on gives it this too.
    for keyboard in devices.findall("input[@type='keyboard'][@bus='usb']"):
        devices.remove(keyboard)
    cards = " ".join(mac.get("address") for mac in devices.iterfind("interface/mac"))
    parts = (" ".join(ElementTree.tostring(part, "unicode").split()) for part in (*domain, *devices))
    return {cards, *root_ports, *parts}


def after_an_edit(lines):
    """At a subnet's first edit, neutron gives OVN's metadata port an IPv6 address, also with the true database."""
    return {re.sub(r" 2001:db8:[\da-f:]+", "", line) if ",localport," in line else line for line in lines}


def wiring(cloud, ports):
    """A line for each thing that the network does. `ports` are as from `Scene.ports`."""
    if cloud.driver.name == "ovn":
        options = ("--format=csv", "--no-headings", "--data=bare")
        rows = {
            f"{table} {row}"
            for table, columns in _NORTHBOUND.items()
            for row in cloud.network.run("ovn-nbctl", *options, f"--columns={columns}", "list", table).splitlines()
        }
        there = set(re.findall(r"^Logical_Switch_Port ([^,]+),", "\n".join(rows), re.MULTILINE))
        # A limit for a port that no switch has matches no packet.
        return {row for row in rows if not (port := _LIMITED.match(row)) or port[1] in there}
    lines = set()
    for node in cloud.hypervisors.values():
        running, allowed, admissions = processes(node), allowed_addresses(node), _admissions(node)
        for port, (vm, _, mac, _) in ports.items():
            if vm in running:
                about = node.run("ovs-vsctl", "get", "Port", f"tap{port[:11]}", "tag", "other_config:segmentation_id")
                tag, segment = about.split()
                lines.add(f"{port} is {'cut off' if tag == '4095' else f'on {segment}'}")
                lines |= {f"{port} sends from {ip}" for own, ip in allowed if own == mac}
                # reg5 is the port's number on its switch, which is new at each start.
                whole = firewall(node, port, "(?!conjunction)")  # Half of a conjunction passes nothing by itself.
                lines |= {re.sub(r",reg5=\w+", "", f"{port} passes {rule}") for rule in whole}
                number = int(node.run("ovs-vsctl", "get", "Interface", f"tap{port[:11]}", "ofport"))
                lines |= {f"{port} admits {each}" for each in admissions[number, int(tag)]}
    macs = {mac for _, _, mac, _ in ports.values()}
    for folder in cloud.network.path("/var/lib/neutron/dhcp").iterdir():
        leases = (line.split(",") for line in (folder / "host").read_text().splitlines())
        lines |= {f"DHCP gives {lease[0]} {lease[-1]}" for lease in leases if lease[0] in macs}
        options = (folder / "opts").read_text().splitlines()
        lines |= {f"DHCP says {sorted(re.split(',', option))}" for option in options}
    return lines | set(_routers(cloud.network))


def settled(cloud, read):
    """neutron's agents hear of a change some rounds after the call that made it has returned."""
    before = None
    while (now := read()) != before:
        before = now
        cloud.driver.wait_until_wired(cloud)
    return now


def with_the_present(cloud, vm, old_guests, old_domains):
    """Earlier readings of `guests` and `domains`, with this one VM as it is now."""

    def updated(old, new):
        return {each: value for each, value in old.items() if each != vm} | ({vm: new[vm]} if vm in new else {})

    now = guests(cloud)
    return {host: updated(old_guests[host], now[host]) for host in now}, updated(old_domains, domains(cloud))


def ports_up(cloud, lines, resting):
    """`lines` are from `wiring`. `resting` have no guest, though OVN can go on saying that such a port is up."""
    if cloud.driver.name == "ovn":
        up = cloud.network.run("ovn-nbctl", "--bare", "--columns=name", "find", "Logical_Switch_Port", "up=true")
        return set(up.split()) - resting
    return re.findall(r"(\S+) is on ", "\n".join(lines))


def _admissions(node):
    """By a port's number and VLAN, each member that its rules for groups pass, written as a rule for that address."""
    halves = {"1": defaultdict(list), "2": defaultdict(list)}  # Members by VLAN, and kinds of traffic by port.
    flows = node.run("ovs-ofctl", "--no-stats", "dump-flows", "br-int")
    for table, kind, number, rest, actions in re.findall(
        r"table=([78]2), priority=7\d,(ct_state\S+),reg[56]=(\w+)(\S*) actions=(\S+)", flows
    ):
        for conjunction, half in re.findall(r"conjunction\((\d+),(\d)/2\)", actions):
            halves[half][table, conjunction].append((int(number, 16), kind, rest))
    found = defaultdict(set)
    for conjunction, members in halves["1"].items():
        for (vlan, _, source), (port, kind, rest) in product(members, halves["2"][conjunction]):
            found[port, vlan].add((conjunction[0], kind + source + rest))
    return found


def _routers(node):
    for router in re.findall(r"qrouter-\S+", node.run("ip", "netns")):
        for address in re.findall(r"inet (\S+)", node.run("ip", "-n", router, "address")):
            yield f"{router} has {address}"
        yield from (f"{router} routes {line}" for line in node.run("ip", "-n", router, "route").splitlines())
        rules = node.run("ip", "netns", "exec", router, "iptables-save", "-t", "nat")
        yield from (f"{router} translates {rule}" for rule in re.findall(r"^-A .*NAT --to.*", rules, re.MULTILINE))
