"""The local Open vSwitch: which cloud port each interface is, its network, and the addresses it may use."""

import os
import re
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from rollcall.agent.machines.network import hybrid, pairs
from rollcall.agent.machines.network.addresses import addresses_in
from rollcall.agent.machines.network.firewall import apart, rules_by_port
from rollcall.agent.machines.network.ovsdb import Ovsdb, select
from rollcall.agent.machines.programs import run
from rollcall.agent.machines.settings import Database
from rollcall.agent.machines.source import Fields
from rollcall.model.northbound import Record, members

DEAD_VLAN = 4095  # Neutron's agent parks here the ports that it does not know.
TRUNK_BRIDGE = "tbr-"  # Each trunk has a bridge of its own, joined to br-int by a pair of patch ports for each port.
_NEUTRONS_LINKS = ("patch-tun", "int-")  # From its integration bridge to its tunnels, and to each physical bridge.
_ON_ONE_VLAN = ("access", "dot1q-tunnel")  # Modes of a port.
_EGRESS_TABLE = 71  # Neutron's firewall lists here what each local port may send from. Table 82 names other ports.
_RULE_TABLES, _RULES_EVERY_S = (72, 82), 30
_ARP_SPOOF_TABLE = 24  # The same under the hybrid firewall, without MACs.
_HYBRID_PLUG = "qvo"  # It leads to the Linux bridge on which iptables filters the port.
_MAC_SPOOF_TABLE = 25  # Its MACs. Only iptables says which goes with which address.
_QOS_TABLES = (0, 58, 59)  # Meters are in the last two.
_QOS_ACTIONS = {"mod_nw_tos": "dscp", "ip_dscp": "dscp", "set_queue": "minimum-bandwidth", "meter": "meter"}
_QOS_FLOW = re.compile(f"(?m)^(.*) actions=.*?({'|'.join(_QOS_ACTIONS)})")
_SENDS_AS = re.compile(r"\bin_port=(\d+),\S*\bdl_src=([0-9a-f:]{17})")
_ANSWERS_FOR = re.compile(r"\bin_port=(\d+),.*\b(?:arp_spa|nd_target)=([0-9a-f.:/]+)")
_ALLOWED = re.compile(r"\bin_port=(\d+),.*\bdl_src=([0-9a-f:]{17}),.*\b(?:arp_spa|ipv6_src)=([0-9a-f.:/]+)")
# A flow for the whole world has no source to match.
_RANGE = re.compile(r"\b(arp|ipv6),\S*\bin_port=(\d+),dl_src=([0-9a-f:]{17})(?:,(?:arp_spa|ipv6_src)=(\S+/\d+))? ")


@dataclass
class Plug:
    """One interface of the switch."""

    name: str
    bridge: str
    internal: bool
    number: int | None  # In OpenFlow.
    tag: int | None  # A VLAN that means something on this bridge only.
    port: str
    vm: str
    mac: str
    network: str
    segment: Fields
    allowed: set[tuple[str, str]] = field(default_factory=set)  # (MAC, address) pairs that its firewall lets out.
    firewall: str = ""  # Its rules, or `off`. Empty if they cannot be told.
    ranges: str = ""  # The whole ranges that its firewall lets out, each as RANGE,MAC.
    exact_pairs: bool = False  # The hybrid firewall's pairs are all there, each with its true MAC.
    unpaired: str = ""  # If they are not: its further MACs, and `/0` if it may use any address.
    qos: set[str] = field(default_factory=set)  # The kinds of QoS rule that act on it.
    trunks: list[int] | None = None  # The further VLANs that it carries, if it is a trunk. Empty: all.
    memberless: str = ""  # Its rules for groups that have no address of their version.
    is_device: bool = False  # The kernel has it too, as with a tap or one end of a pair.


@dataclass
class SwitchView:
    bridges: set[str] = field(default_factory=set)
    plugs: list[Plug] = field(default_factory=list)
    tunnels: set[str] = field(default_factory=set)  # The addresses of their far ends.
    known_as: set[str] = field(default_factory=set)  # This machine's names as a chassis, and its tunnels' near ends.
    under_ovn: bool = False

    def network_tagged(self, bridge: str, tag: int | None) -> str:
        """The network of a VLAN, if the ports that carry it agree."""
        found = {plug.network for plug in self.plugs if plug.network and (plug.bridge, plug.tag) == (bridge, tag)}
        return found.pop() if len(found) == 1 and tag not in (None, DEAD_VLAN) else ""

    def is_neutrons(self, bridge: str) -> bool:
        """On a host with no guest, only the links to neutron's other bridges show that."""
        return any(
            plug.network or (plug.name.startswith(_NEUTRONS_LINKS) and not plug.internal)
            for plug in self.plugs
            if plug.bridge == bridge
        )

    def vlan_of(self, network: str) -> tuple[str, int] | None:
        for plug in self.plugs:
            if plug.network == network and plug.tag and self.network_tagged(plug.bridge, plug.tag) == network:
                return plug.bridge, plug.tag
        return None


class Switch:
    def __init__(self, database: str, timeout_s: float) -> None:
        self.socket = database.removeprefix("unix:")
        self._database = Ovsdb(Database(database=database), "Open_vSwitch", timeout_s)
        self._timeout_s = timeout_s
        self._firewalls: dict[str, tuple[dict[int, set[tuple[str, str]]], float, dict[int, str]]] = {}

    def read(self) -> SwitchView:
        switches, bridges, ports, interfaces = self._database.query(
            select("Open_vSwitch", "external_ids"),
            select("Bridge", "name", "ports"),
            select("Port", "interfaces", "tag", "trunks", "vlan_mode", "other_config", "qos"),
            select("Interface", "name", "type", "ofport", "external_ids", "options", "ingress_policing_rate"),
        )
        by_id = {record["_uuid"]: record for record in ports + interfaces}
        plugs = [
            _plug(bridge["name"], by_id[port], by_id[interface])
            for bridge in bridges
            for port in members(bridge["ports"])
            for interface in members(by_id[port]["interfaces"])
        ]
        ids = switches[0]["external_ids"] if switches else {}
        near = [*ids.get("ovn-encap-ip", "").split(","), *(each["options"].get("local_ip", "") for each in interfaces)]
        return SwitchView(
            {bridge["name"] for bridge in bridges},
            sorted(plugs, key=lambda plug: plug.name),
            tunnels=set(addresses_in(interface["options"].get("remote_ip", "") for interface in interfaces)),
            known_as={ids.get("hostname", ""), ids.get("system-id", ""), *addresses_in(near)},
            under_ovn="ovn-remote" in ids,
        )

    def forget_rules(self) -> None:
        self._firewalls.clear()

    def read_allowed(self, view: SwitchView) -> None:
        if view.under_ovn:  # Its tables have other meanings.
            return
        for bridge in {plug.bridge for plug in view.plugs if plug.port and not plug.bridge.startswith(TRUNK_BRIDGE)}:
            plugs = [plug for plug in view.plugs if plug.bridge == bridge and plug.port and plug.number is not None]
            self._read_qos(bridge, plugs)
            egress = self._flows(bridge, _EGRESS_TABLE)
            if f"table={_EGRESS_TABLE}," not in egress:
                self._read_hybrid(bridge, plugs)
                continue
            allowed, ranges = allowed_by_port(egress), ranges_by_port(egress)
            rules = self._rules(bridge, allowed, partial(self._rules_in_flows, bridge, allowed, plugs))
            filtered = set(map(int, re.findall(r"\bin_port=(\d+)", egress)))
            for plug in plugs:
                number = plug.number or 0
                plug.ranges = " ".join(sorted(ranges.get(number, ())))
                is_open = number > 0 and number not in filtered and plug.tag not in (None, DEAD_VLAN)
                plug.allowed = allowed.get(number, set())
                plug.firewall, plug.memberless = apart("off" if is_open else rules.get(number, ""))

    def _read_qos(self, bridge: str, plugs: list[Plug]) -> None:
        for table in _QOS_TABLES:
            for match, action in _QOS_FLOW.findall(self._flows(bridge, table)):
                words = set(re.split("[, ]", match))
                for plug in plugs:
                    if not words.isdisjoint((f"in_port={plug.number}", f"dl_dst={plug.mac}")):
                        plug.qos.add(_QOS_ACTIONS[action])

    def _read_hybrid(self, bridge: str, plugs: list[Plug]) -> None:
        """The flows are exact for a port with one MAC and no pair for the whole world. The others need iptables."""
        answered = _by_port(_ANSWERS_FOR, self._flows(bridge, _ARP_SPOOF_TABLE))
        senders = _by_port(_SENDS_AS, self._flows(bridge, _MAC_SPOOF_TABLE))
        chains = None
        for plug in plugs:
            guarded, macs = answered.get(plug.number or 0, set()), senders.get(plug.number or 0, set())
            macs = macs if plug.mac in macs else set()  # Or else they are left from the number's last user.
            found = {(plug.mac, source) for source in pairs.sources_in(guarded)}
            # A guarded port has a flow for its link-local address. `::/0` takes that away, and `0.0.0.0/0` every flow.
            worlds = set() if any(":" in source for source in guarded) else set(pairs.WORLD[bool(guarded) :])
            unpaired = sorted(macs - {plug.mac}) + ["/0"] * bool(macs and worlds)
            if unpaired:
                chains = pairs.in_iptables(self._timeout_s) if chains is None else chains
                chain = chains.get(plug.port[pairs.CHAIN_OF_PORT], set())
                # A port with no address of its own has a rule with no source too.
                exact = {pair for pair in chain if pair[1] in worlds or pair[1] not in pairs.WORLD}
                if macs == {mac for mac, _ in chain} and _agree(exact, found, worlds):
                    found, unpaired = exact, []
            plug.allowed, plug.ranges = pairs.singles(found), pairs.ranges(found)
            plug.exact_pairs, plug.unpaired = bool(macs) and not unpaired, " ".join(unpaired)
        if behind := {plug.number or 0: plug for plug in plugs if plug.name.startswith(_HYBRID_PLUG)}:
            allowed = {number: plug.allowed for number, plug in behind.items()}
            rules = self._rules(bridge, allowed, partial(self._rules_in_iptables, behind))
            for (
                number,
                plug,
            ) in behind.items():  # Chains that the flows do not bear out are left from an earlier set-up.
                is_guarded, read = plug.exact_pairs or bool(plug.unpaired), rules.get(number, "")
                plug.firewall, plug.memberless = apart(read if is_guarded != (read == "off") else "")

    def _rules_in_iptables(self, plugs: dict[int, Plug]) -> dict[int, str]:
        chains = {number: plug.port[pairs.CHAIN_OF_PORT] for number, plug in plugs.items()}
        own = {chains[number]: {ip for _, ip in plug.allowed} for number, plug in plugs.items()}
        rules = hybrid.read(own, self._timeout_s)
        return {number: rules.get(chain, "") for number, chain in chains.items()}

    def _rules_in_flows(self, bridge: str, allowed: dict[int, set[pairs.Pair]], plugs: list[Plug]) -> dict[int, str]:
        vlans = {plug.number or 0: plug.tag for plug in plugs if plug.tag and plug.tag != DEAD_VLAN}
        return rules_by_port("".join(self._flows(bridge, table) for table in _RULE_TABLES), allowed, vlans)

    def _rules(
        self, bridge: str, allowed: dict[int, set[pairs.Pair]], read: Callable[[], dict[int, str]]
    ) -> dict[int, str]:
        """These tables are large, so they are read only when the ports change, and now and then.

        A new port's rules follow its first flows, so a change is read twice.
        """
        before, until, rules = self._firewalls.get(bridge, ({}, 0.0, {}))
        if allowed != before or time.monotonic() >= until:
            rules = read()
            self._firewalls[bridge] = allowed, time.monotonic() + (_RULES_EVERY_S if allowed == before else 0), rules
        return rules

    def _flows(self, bridge: str, table: int) -> str:
        management = os.path.join(os.path.dirname(self.socket), f"{bridge}.mgmt")
        options = ["--no-names", "--no-stats", "--protocols=OpenFlow10,OpenFlow13,OpenFlow14,OpenFlow15"]
        command = ["ovs-ofctl", *options, "dump-flows", f"unix:{management}", f"table={table}"]
        return run(command, self._timeout_s).decode()


def _by_port(pattern: re.Pattern[str], flows: str) -> dict[int, set[str]]:
    found = defaultdict(set)
    for number, value in pattern.findall(flows):
        found[int(number)].add(value)
    return dict(found)


def _agree(rules: set[pairs.Pair], flows: set[pairs.Pair], worlds: set[str]) -> bool:
    """Whether iptables has the addresses that the flows show. Its rules may be left from an earlier set-up."""
    sources = {source for _, source in rules}
    if worlds and worlds.isdisjoint(sources):
        return False
    guarded = {each for each in sources if pairs.WORLD[":" in each] not in worlds}
    return guarded == {source for _, source in flows}


def allowed_by_port(flows: str) -> dict[int, set[tuple[str, str]]]:
    allowed = defaultdict(set)
    for number, mac, source in _ALLOWED.findall(flows):
        for ip in addresses_in([source]):
            allowed[int(number)].add((mac, ip))
    return dict(allowed)


def ranges_by_port(flows: str) -> dict[int, set[str]]:
    ranges = defaultdict(set)
    for protocol, number, mac, source in _RANGE.findall(flows):
        if not source.startswith("fe80:"):
            ranges[int(number)].add(f"{source or ('0.0.0.0/0' if protocol == 'arp' else '::/0')},{mac}")
    return dict(ranges)


def _plug(bridge: str, port: Record, interface: Record) -> Plug:
    ids = interface["external_ids"]
    # Neutron writes Python's None as text.
    about = {name: value for name, value in port["other_config"].items() if value != "None"}
    limits = {"egress-limit": interface["ingress_policing_rate"], "ingress-limit": members(port["qos"])}
    mode = "".join(members(port["vlan_mode"])) or ("access" if members(port["tag"]) else "trunk")
    return Plug(
        trunks=None if mode in _ON_ONE_VLAN else members(port["trunks"]),
        is_device=interface["type"] in ("", "system", "tap", "afxdp"),
        qos={kind for kind, limit in limits.items() if limit},
        name=interface["name"],
        bridge=bridge,
        internal=interface["type"] == "internal",
        number=next(iter(members(interface["ofport"])), None),
        tag=next(iter(members(port["tag"])), None),
        port=ids.get("iface-id", ""),
        vm=ids.get("vm-uuid") or ids.get("vm-id", ""),  # The first is nova's, the second libvirt's.
        mac=ids.get("attached-mac", "").lower(),
        network=about.get("net_uuid", ""),
        segment={
            "network_type": about.get("network_type", ""),
            "segment": about.get("segmentation_id", ""),
            "physical_network": about.get("physical_network", ""),
        },
    )
