"""Simulated machines under the Open vSwitch driver: hypervisors with its firewall, and network nodes.

The switches' ports, the routers' namespaces and dnsmasq's process are made up. dnsmasq's files are really written and
read. A port's rules are put as the agent puts those that it has parsed, so the time to dump and parse flows is left
out. Each host spends that on its own processor.
"""

from collections import defaultdict
from dataclasses import replace
from functools import cache
from types import SimpleNamespace

from benchmarks.recovery.daemons import Daemon
from benchmarks.recovery.machines import Hypervisor, own_machine, plug_of
from benchmarks.recovery.network_rows import DNS_SERVER
from rollcall.agent.machines.network import dnsmasq, firewall, routers, service_ports, witnesses
from rollcall.agent.machines.network.ovs import Plug
from rollcall.agent.machines.source import Reading, Source
from rollcall.model.tables import spread

SWITCH_AGENT, L3_AGENT = "neutron-openvswitch-agent", "neutron-l3-agent"


def _wired(plug, network):
    flat = {"network_type": "flat", "segment": "", "physical_network": "public"}
    tunnelled = {"network_type": "vxlan", "segment": str(network.number), "physical_network": ""}
    tag = network.number % 4000 + 1  # Rollcall uses it only for ports that name no network.
    return replace(plug, tag=tag, network=network.id, segment=flat if network.is_public else tunnelled)


class Firewalls:
    """Each project's rules, as a member of its security group has them."""

    def __init__(self, estate):
        self._members = defaultdict(set)
        for vm in estate.vms:
            self._members[vm.project.id].update(ip for port in vm.ports for ip in port.ips)
        self._rules = {project.id: project.rules for project in estate.projects}
        self.of = cache(self._of)

    def _of(self, project):
        remotes = {
            4: firewall.remote_group(firewall.listed(self._members[project]), is_member=True),
            6: firewall.remote_group([], is_member=False),
        }

        def word(rule):
            tcp = ("6", *[str(rule.tcp_port)] * 2) if rule.tcp_port else ("", "", "")
            return ",".join((rule.direction, str(rule.version), *tcp, remotes[rule.version] * rule.is_from_members))

        rules, memberless = firewall.apart(firewall.written(map(word, self._rules[project])))
        return {"firewall": rules, "memberless": memberless}


class OvsHypervisor(Hypervisor):
    under_ovn = False

    def __init__(self, host, vms, tunnels, firewalls):
        self._firewalls = firewalls
        super().__init__(host, vms, tunnels)
        self.daemon = Daemon("nova-compute", host.name, SWITCH_AGENT)
        self._heard = self._expected

    def machine(self, described):
        return own_machine(self._host, described, self, self.daemon)

    def ask_relay(self):
        """There is none."""

    def _plug(self, port):
        allowed = {(port.mac, ip) for ip in port.ips}
        return replace(_wired(plug_of(port), port.network), allowed=allowed, **self._firewalls.of(port.project))

    def describe(self, bindings, trouble=""):
        reading = super().describe({})
        reading.about_host["extensions"] = SWITCH_AGENT
        return reading


class NetworkNode(Source):
    """It has the DHCP servers and the routers of some projects."""

    def __init__(self, host, estate, tunnels, folder):
        self._host, self._folder = host, folder / "dhcp" / host.name
        self._tunnels = witnesses.some_of(set(tunnels) - {host.address}, host.name)
        self.daemon = Daemon(SWITCH_AGENT, host.name, "neutron-dhcp-agent", L3_AGENT)
        self._projects = [project for project in estate.projects if project.node is host]
        self._vms = {project.id: [] for project in self._projects}
        for vm in (vm for vm in estate.vms if vm.project.id in self._vms):
            self._vms[vm.project.id].append(vm)
        self._servers = dict(self._serve(project, port) for project in self._projects for port in project.service_ports)
        self._reading = None

    def _serve(self, project, own):
        """Writes a network's files as neutron's DHCP agent does. Returns their folder, and its dnsmasq."""
        network, tag = own.network, f"subnet-{own.network.subnet.id}"
        (folder := self._folder / network.id).mkdir(parents=True)
        ports = (*project.router_ports, *(port for vm in self._vms[project.id] for port in vm.ports))
        entries = ((port.mac, ip) for port in ports if port.network is network for ip in port.ips)
        lines = (f"{mac},host-{ip.replace('.', '-')}.openstacklocal,{ip}\n" for mac, ip in entries)
        (folder / "host").write_text("".join(lines))
        routes = f"169.254.169.254/32,{network.gateway},0.0.0.0/0,{network.gateway}"
        options = (f"dns-server,{DNS_SERVER}", f"classless-static-route,{routes}", f"router,{network.gateway}")
        (folder / "opts").write_text("".join(f"tag:{tag},option:{each}\n" for each in options))
        served = f"--dhcp-range=set:{tag},{network.prefix}.0.0,static,255.255.0.0,86400s"
        arguments = ["dnsmasq", served, f"--dhcp-option-force=option:mtu,{network.mtu}"]
        return folder, SimpleNamespace(arguments=arguments, ips=own.ips)

    def machine(self, described):
        self._reading = self.describe(described.sources[0])
        return own_machine(self._host, described, self, self.daemon)

    def read(self):
        return self._reading

    def describe(self, described):
        reading, source = Reading(self._host.name), dnsmasq.Dnsmasq(self._host.name, described)
        source._commands = {folder: server.arguments for folder, server in self._servers.items()}
        dnsmasq._own_addresses = lambda server: set(server.ips)
        for folder in self._servers:
            entries = list(dnsmasq.host_entries((folder / "host").read_text()))
            source._read_network(reading, folder.name, {folder: entries}, self._servers)
        for project in self._projects:
            for port in project.service_ports:
                _add_port(reading, port, "tap", {ip: {} for ip in port.ips})
            self._add_router(reading, project)
        reading.say("omits", "service-ports")
        reading.say("aliases", self._host.address)
        reading.about_host["extensions"] = f"{L3_AGENT} {SWITCH_AGENT}"
        witnesses.add_links(reading, "tunnel", self._tunnels)
        return reading

    def _add_router(self, reading, project):
        gateway, *interfaces = project.router_ports
        floating = {vm.floating.port.ips[0]: vm.ports[0].ips[0] for vm in self._vms[project.id] if vm.floating}
        rules = [f"-A neutron-l3-agent-snat -o qg-{gateway.id[:11]} -j SNAT --to-source {gateway.ips[0]}"]
        rules += [
            f"-A neutron-l3-agent-PREROUTING -d {outer}/32 -j DNAT --to-destination {inner}"
            for outer, inner in floating.items()
        ]
        addresses = {ip: {"router_read": "true"} for ip in (*gateway.ips, *floating)}
        addresses[gateway.ips[0]] |= spread("nat", " ".join(sorted(routers.translations_in("\n".join(rules)))))
        addresses[gateway.ips[0]] |= spread("routes", f"0.0.0.0/0,{gateway.network.gateway}")
        _add_port(reading, gateway, "qg-", addresses)
        for port in interfaces:
            _add_port(reading, port, "qr-", {ip: {"router_read": "true"} for ip in port.ips})


def _add_port(reading, port, prefix, addresses):
    name = prefix + port.id[:11]
    plug = _wired(Plug(name, "br-int", True, port.number, None, port.id, "", port.mac, "", {}), port.network)
    service_ports._add(reading, plug, service_ports._Device(name, "", "", port.mac, (0, 0), addresses), may_claim=True)
