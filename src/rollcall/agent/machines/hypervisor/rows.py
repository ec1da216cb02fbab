"""Turns a domain, and what the machine knows of its network, into rows."""

import json
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace
from operator import attrgetter

from rollcall.agent.machines import settings
from rollcall.agent.machines.hypervisor import disks, networks, own_ids, vlans
from rollcall.agent.machines.hypervisor.domain import Domain, Nic
from rollcall.agent.machines.network import pairs
from rollcall.agent.machines.network.ovs import DEAD_VLAN, TRUNK_BRIDGE, Plug, SwitchView
from rollcall.agent.machines.network.southbound import Binding
from rollcall.agent.machines.source import Fields, Reading, flag
from rollcall.model.actions import LINK_DOWN
from rollcall.model.ids import as_uuid, mac_for, subnet_id
from rollcall.model.machine import STOPPED_BY, UNWITNESSED
from rollcall.model.made_up import MADE_UP, UNNAMED_DISKS, card_id
from rollcall.model.tables import ANY_NETWORK, ANY_SUBNET, spread
from rollcall.model.unfiltered import only_ipv6

_WIRING = attrgetter("mac", "bridge", "portgroup", "filter")
_PORT_IN_DEVICE = slice(3, 14)  # `tap`, `qvo` or `vhu`, then the first 11 characters of the port's UUID.
_MOST_REMEMBERED = 64  # Of the addresses heard from one port. Once any other has left the cache, the store holds it.


@dataclass
class Surroundings:
    switch: SwitchView = field(default_factory=SwitchView)
    bindings: Mapping[str, Binding] = field(default_factory=dict)
    neighbours: Mapping[str, list[str]] = field(default_factory=dict)  # MAC -> addresses in the neighbour cache.
    hidden_ports: str = ""  # Why a trunk's subports would not show.
    layouts: Mapping[str, networks.Layout] = field(default_factory=dict)  # Of libvirt's networks.


@dataclass
class _Learned:
    """Kept while a port stays, since stopping its VM takes the switch port and the flows away."""

    network: str = ""
    segment: Fields = field(default_factory=dict)
    allowed: set[tuple[str, str]] = field(default_factory=set)
    ranges: str = ""
    pairs: Fields = field(default_factory=dict)
    bound: list[str] | None = None
    is_open: bool = False  # Under OVN.
    heard: set[str] = field(default_factory=set)
    remembered: set[str] = field(default_factory=set)  # The first that were heard.
    place: tuple[str, ...] = ()  # Where the card's definition put it then.
    is_from_table: bool = False  # Only the `networks` table gave its network.
    trunked: set[str] = field(default_factory=set)  # The further networks that it can reach.
    about: Fields = field(default_factory=dict)


def plug_of(domain: Domain, nic: Nic, switch: SwitchView) -> Plug | None:
    """The tap itself, or the `qvo` device of a port that has a Linux bridge in between."""
    for name in (nic.device, f"qvo{nic.device[_PORT_IN_DEVICE]}"):
        if plug := next((plug for plug in switch.plugs if plug.name == name), None):
            return plug
    if sum(each.mac == nic.mac for each in domain.nics) > 1:  # A MAC is unique only within its network.
        return None
    return next((plug for plug in switch.plugs if plug.vm == domain.uuid and plug.mac == nic.mac), None)


def port_of(domain: Domain, nic: Nic, plug: Plug | None) -> str:
    stem = nic.device[_PORT_IN_DEVICE]
    known = (
        *(port["port"] for port in domain.created.get("ports", ()) if as_uuid(port["port"])[:11] == stem),
        *_built_with(domain, nic.mac),
        nic.site_port,
        plug.port if plug else "",
        nic.port,
        *(port for port in domain.listed if len(stem) == 11 and port.startswith(stem)),
        # A passed-through card has no device to join by.
        _only_port(domain, nic) if not nic.device else "",
    )
    return next(filter(None, known), _made_up(domain, nic))


def _built_with(domain: Domain, mac: str) -> list[str]:
    """The port that Rollcall gave this MAC, unless several cards have that now."""
    ports = domain.created.get("ports", ()) if sum(nic.mac == mac for nic in domain.nics) == 1 else ()
    return [port["port"] for port in ports if _mac_of(port) == mac and not _is_named_by_tap(domain, port["port"])]


def _is_named_by_tap(domain: Domain, port: str) -> bool:
    return any(nic.device[_PORT_IN_DEVICE] == as_uuid(port)[:11] for nic in domain.nics)


def _mac_of(ordered: Fields) -> str:
    return (ordered["mac"] or mac_for(ordered["port"])).lower()


def _only_port(domain: Domain, nic: Nic) -> str:
    """nova's metadata goes on listing a port whose card was unplugged, and that is no other card's."""
    if not len(domain.listed) == len(domain.nics) == 1:
        return ""
    (port,) = domain.listed
    macs = [word.removeprefix(f"{port}/") for word in domain.unplugged if word.startswith(f"{port}/")]
    return port if not macs or nic.mac in macs else ""


def _made_up(domain: Domain, nic: Nic) -> str:
    """Cards with one MAC are told apart by their order."""
    twins = [place for place, each in enumerate(domain.nics) if each.mac == nic.mac]
    place = next((f"-{place}" for place in twins if domain.nics[place] is nic), "") if len(twins) > 1 else ""
    return card_id(domain.vm, nic.mac) + place


def _made_up_ports(domain: Domain, around: Surroundings) -> dict[str, str]:
    """Each with its card's id. Only OVN can vouch for an `interfaceid`, and neutron binds addresses to true ids."""
    if domain.manager == "nova":
        return {}
    ordered = {as_uuid(port["port"]) for port in domain.created.get("ports", ())}
    cards = {_made_up(domain, nic): _made_up(domain, nic) for nic in domain.nics + domain.next_nics}
    for nic in domain.nics:
        if nic.port and nic.port != nic.site_port and nic.port not in ordered and nic.port not in around.bindings:
            cards[nic.port] = _made_up(domain, nic)
    return cards


def _subports(port: str, plug: Plug | None, around: Surroundings) -> list[tuple[str, Nic, Plug | None]]:
    """A trunk's further ports are in neither the domain nor nova's metadata."""
    found: list[tuple[str, Nic, Plug | None]] = []
    if plug and plug.bridge.startswith(TRUNK_BRIDGE):
        plugs = around.switch.plugs
        trunks = {each.name.replace("spt-", "spi-", 1): each.bridge for each in plugs if each.name.startswith("spt-")}
        is_only_trunk = all(each.bridge == plug.bridge for each in plugs if each.bridge.startswith(TRUNK_BRIDGE))
        for each in plugs:
            trunk = trunks.get(each.name, plug.bridge if is_only_trunk else "")
            if each.name.startswith("spi-") and each.port and trunk == plug.bridge:
                found.append((each.port, Nic(each.mac), each))
    return found + [(name, Nic(each.mac), None) for name, each in around.bindings.items() if each.parent == port]


def _on_integration_bridge(plug: Plug, switch: SwitchView) -> Plug:
    """The network and the firewall of a trunk's parent are on its patch port."""
    patch = next((each for each in switch.plugs if each.name.startswith("tpi-") and each.port == plug.port), None)
    return replace(patch, bridge=plug.bridge) if patch else plug


class Describer:
    def __init__(self, host: str, networks: Mapping[str, str], metadata: settings.Metadata | None = None) -> None:
        self._host = host
        self._metadata = metadata or settings.Metadata()
        self._networks = networks
        self._learned: dict[str, _Learned] = {}

    def describe(self, domain: Domain, around: Surroundings) -> Reading:
        reading = Reading(self._host)
        own_ids.read_site_metadata(domain, self._metadata)
        of_ports, (of_disks, paths) = self._add_ports(reading, domain, around), _doubts_of_disks(reading, domain)
        doubts = of_disks | _doubts_of_cards(reading, domain)
        self._hold_for_next_boot(reading, domain, around)
        if domain.created:
            _add_created_vm(reading, domain, _as_attributes(doubts))
        else:
            _add_vm(reading, domain, _as_attributes(of_ports | doubts) | {UNNAMED_DISKS: " ".join(paths)})
        _add_attachments(reading, domain)
        _add_further_disks(reading, domain)
        own_ids.mark(reading, domain, _made_up_ports(domain, around))
        return reading

    def forget_all_but(self, ports: Iterable[str]) -> None:
        self._learned = {port: self._learned[port] for port in ports if port in self._learned}

    def _hold_for_next_boot(self, reading: Reading, domain: Domain, around: Surroundings) -> None:
        known = {row[1] for row in reading.tables.get("ips", ())}
        for nic in domain.next_nics:
            network, trunked = self._networks_of(nic, None, around)
            if domain.manager != "nova" and not any(_is_wired_alike(nic, each) for each in domain.nics):
                reading.say("unfiltered", *_unfiltered(domain, nic, _Learned(network, trunked=trunked)))
            for ip in sorted({*nic.pinned, *domain.leases.get(nic.mac, ())} - known):
                subnet = subnet_id(network, ip) if network else ANY_SUBNET
                reading.hold(subnet, ip, port=_made_up(domain, nic), mac=nic.mac, seen="next-boot")

    def _add_ports(self, reading: Reading, domain: Domain, around: Surroundings) -> Fields:
        """Returns why the VM may have ports that are not reported, if it may."""
        plugs = [plug_of(domain, nic, around.switch) for nic in domain.nics]
        cards = [(port_of(domain, nic, plug), nic, plug) for nic, plug in zip(domain.nics, plugs, strict=True)]
        nameless = {port: nic for port, nic, _ in cards if port == _made_up(domain, nic)}
        unplaced = sorted(domain.listed.keys() - domain.unplugged - {port for port, _, _ in cards})
        why, doubts = "", {}
        if nameless and not unplaced and domain.manager == "nova":  # Neutron may bind addresses to its true id.
            doubts["ports"] = f"nothing tells which port card {next(iter(nameless.values())).mac} is"
        if unplaced:
            is_whole = len(unplaced) == len(nameless)  # Which card is which is not known, but all are there.
            why = "" if is_whole else f"nova's metadata lists port {unplaced[0]}, which matches no card"
            reading.about_host["needs_witness"] = unplaced[0]
            reading.say(UNWITNESSED, ANY_NETWORK)
            reading.say("unfiltered", ANY_NETWORK)
            _add_listed(reading, domain, unplaced, list(nameless.values()) if is_whole else [])
            cards = [card for card in cards if card[0] not in nameless or len(nameless) > len(unplaced)]
        for port, nic, plug in cards:
            subports = _subports(port, plug, around)
            is_bridged = (plug.bridge if plug else nic.bridge).startswith(TRUNK_BRIDGE)
            wired = _on_integration_bridge(plug, around.switch) if plug and is_bridged else plug
            if is_bridged and wired is plug:
                why = f"port {port} is a trunk that is not wired now, so its subports cannot be seen"
            marks = f"{nic.features} trunk" if subports or is_bridged else nic.features
            about = {"index": str(domain.nics.index(nic)), "features": " ".join(sorted(marks.split()))}
            self._add_port(reading, domain, nic, port, wired, around, about)
            for subport, card, patch in subports:
                about = {"features": "subport", "trunk_parent": port, "cannot": "unplug"}
                self._add_port(reading, domain, card, subport, patch, around, about)
        return {"ports": why} if why else doubts

    def _add_port(
        self,
        reading: Reading,
        domain: Domain,
        nic: Nic,
        port: str,
        plug: Plug | None,
        around: Surroundings,
        about: Fields,
    ) -> None:
        learned = self._learn(domain, nic, port, plug, around)
        fields = {"port": port, "vm": domain.vm, "network": learned.network, "mac": nic.mac, "mtu": nic.mtu}
        fields |= learned.pairs | learned.about | learned.segment | about
        fields |= {
            "device": "" if nic.device.startswith("vnet") else nic.device,  # libvirt numbers these anew at each start.
            "vif": nic.kind,
            "model": nic.model,
            "bridge": plug.bridge if plug else nic.bridge,
            "qos": " ".join(sorted(plug.qos)) if plug else "",
            "cut_off": flag(plug and plug.tag == DEAD_VLAN),
        }
        is_astray = bool(self._networks) and not (learned.network or _is_the_clouds(nic.bridge, around.switch))
        ordered = None if is_astray else _as_ordered(domain, nic, port, learned)
        link = {LINK_DOWN: flag(nic.is_down)}
        if open_networks := _unfiltered(domain, nic, learned):
            reading.say("unfiltered", *open_networks)
        if ordered is None:
            reading.add("ports", fields | link | _add_addresses(reading, domain, nic, port, learned))
            is_shown = port in around.bindings or (plug and any(mac == nic.mac for mac, _ in plug.allowed))
            if domain.manager == "nova" and not is_shown:
                reading.about_host["needs_witness"] = port
                reading.say(UNWITNESSED, learned.network or ANY_NETWORK, *learned.trunked)
            for address in () if nic.pinned or learned.bound else domain.created.get("ips", ()):
                if address["port"] == port:  # Its card has moved, but nothing shows that the guest was renumbered.
                    reading.hold(address["subnet"], address["ip"], port=port, mac=nic.mac, seen="metadata")
        else:
            reading.add("ports", ordered | link | {"unseen": "" if nic.pinned or learned.bound is not None else "ips"})
            shown = {*nic.pinned, *(learned.bound or ()), *(ip for mac, ip in learned.allowed if mac == nic.mac)}
            for address in domain.created["ips"]:
                if address["port"] == port:
                    reading.add("ips", address | {"unseen": "" if address["ip"] in shown else "port"})
            promised = {address["ip"] for address in domain.created["ips"]}
            for ip in sorted({*learned.heard, *(ip for _, ip in learned.allowed)} - promised):
                subnet = subnet_id(learned.network, ip) if learned.network else ANY_SUBNET
                reading.hold(subnet, ip, port=port, mac=nic.mac, seen="neighbours" if ip in learned.heard else "flows")

    def _learn(self, domain: Domain, nic: Nic, port: str, plug: Plug | None, around: Surroundings) -> _Learned:
        learned = self._learned.setdefault(port, _Learned())
        network, trunked = self._networks_of(nic, plug, around)
        is_named = bool(network)
        place = (nic.bridge, nic.portgroup) if domain.manager != "nova" else ()
        if place != learned.place or (plug and learned.is_from_table):
            learned.network, learned.trunked, learned.place = "", set(), place
        learned.trunked = trunked if plug else trunked | learned.trunked
        if plug:
            # A cloud's port may still wear the tag that an earlier run of neutron's agent gave it.
            by_tag = around.switch.network_tagged(plug.bridge, plug.tag) if domain.manager == "none" else ""
            network = plug.network or by_tag or network
            learned.segment = plug.segment if plug.network else learned.segment
            if any(mac == nic.mac for mac, _ in plug.allowed):  # Or else they are left from the number's last user.
                learned.allowed, learned.ranges = plug.allowed, plug.ranges
            if learned.allowed is plug.allowed or plug.exact_pairs or plug.unpaired:
                learned.ranges = plug.ranges
                learned.pairs = {"exact_pairs": flag(plug.exact_pairs), "unpaired": plug.unpaired}
            if plug.firewall == "off" or (plug.firewall and learned.allowed is plug.allowed):
                learned.about = {"firewall": plug.firewall, "memberless": plug.memberless}
        if binding := around.bindings.get(port):
            learned.trunked = set()  # OVN takes no heed of a port's VLANs.
            learned.is_open = binding.is_open
            network, learned.bound, learned.about = binding.network, binding.addresses, binding.about
            learned.allowed, learned.ranges = pairs.singles(binding.allowed), pairs.ranges(binding.allowed)
        learned.network = network or learned.network
        learned.is_from_table |= is_named
        if domain.manager != "nova":
            heard = [*domain.leases.get(nic.mac, ()), *around.neighbours.get(nic.mac, ())]
            if len(learned.remembered) < _MOST_REMEMBERED:
                learned.remembered.update(heard[:_MOST_REMEMBERED])
            learned.heard = learned.remembered.union(heard)
        return learned

    def _networks_of(self, nic: Nic, plug: Plug | None, around: Surroundings) -> tuple[str, set[str]]:
        """By the `networks` table: that of its untagged frames, if it is known, and those that a tag would reach."""
        named = networks.with_their_places(self._networks, around.layouts)
        layout = around.layouts.get(nic.bridge) if nic.leased else None
        tags, bridges = (layout.tags, layout.devices) if layout else ({"": ""}, [nic.bridge])
        tag = nic.tag or tags.get(nic.portgroup, vlans.TRUNK)
        if plug and plug.tag is not None:
            bridges, tag = [plug.bridge], str(plug.tag)
        entries = [nic.bridge] * bool(layout and tag == tags[""]) + [vlans.entry(each, tag) for each in bridges]
        own = next(filter(None, map(named.get, entries)), "")
        if plug and plug.trunks:
            return own, {named.get(vlans.entry(plug.bridge, str(each)), ANY_NETWORK) for each in plug.trunks}
        if plug:
            with_all = {plug.bridge} if plug.trunks is not None else set()
        else:
            with_all = set() if tag else around.switch.bridges.intersection(bridges)
        further = {network for name, network in named.items() if vlans.parse(name)[0] in with_all}
        return own, further | ({ANY_NETWORK} if tag == vlans.TRUNK else set())


def _is_the_clouds(bridge: str, switch: SwitchView) -> bool:
    """Whether neutron or OVN says which network a port of it is on."""
    return bridge == "br-int" or switch.is_neutrons(bridge)


def _is_wired_alike(saved: Nic, live: Nic) -> bool:
    """libvirt adds its network's VLAN to a card that runs."""
    is_same_tag = saved.tag == live.tag or (saved.leased and not saved.tag)
    return is_same_tag and _WIRING(saved) == _WIRING(live)


def _as_ordered(domain: Domain, nic: Nic, port: str, learned: _Learned) -> Fields | None:
    """The port that Rollcall created, unless it now has other addresses, another MAC or another network."""
    promised = {address["ip"] for address in domain.created.get("ips", ()) if address["port"] == port}
    if any(seen and set(seen) != promised for seen in (nic.pinned, learned.bound)):
        return None
    ports = (each for each in domain.created.get("ports", ()) if _mac_of(each) == nic.mac)
    return next((each for each in ports if each["port"] == port and learned.network in ("", each["network"])), None)


def _unfiltered(domain: Domain, nic: Nic, learned: _Learned) -> set[str]:
    """The networks on which the guest can use addresses that are not reported, since no rule is seen to stop it."""
    reach = {learned.network or ANY_NETWORK, *learned.trunked}
    # Before 22.06, OVN's bindings do not show port security. neutron then marks a port that has none.
    is_neutrons = learned.bound is not None and domain.manager == "nova"
    is_guarded = is_neutrons or any(mac == nic.mac for mac, _ in learned.allowed)
    has_gaps = learned.is_open or learned.about.get("firewall") == "off" or learned.ranges
    if nic.kind in ("user", "null") or (is_guarded and not has_gaps):
        return set()
    if nic.is_filtered:
        return set() if nic.is_filtered_v6 else set(map(only_ipv6, reach))
    return reach


def _doubts_of_cards(reading: Reading, domain: Domain) -> Fields:
    if not domain.unread_cards:
        return {}
    reading.say("unfiltered", ANY_NETWORK)
    return {"cards": f"it may have a card that cannot be read: {domain.unread_cards}"}


def _as_attributes(doubts: Fields) -> Fields:
    return {"unsure": " ".join(sorted(doubts)), "unsure_why": "; ".join(doubts.values())}


def _add_created_vm(reading: Reading, domain: Domain, doubts: Fields) -> None:
    """With no further attributes: the agent recognises a repeated order by finding exactly its rows.
    The name and project only stand in, since the cloud's database may have changed them."""
    names = "vcpus", "ram_mb", "leftover", "saved", "starts_at_boot", STOPPED_BY
    live = {name: domain.fields.get(name, "") for name in names}
    reading.add("vms", domain.created["vms"][0] | live | doubts | {"power": domain.power, "unseen": "name project"})


def _add_further_disks(reading: Reading, domain: Domain) -> None:
    """Such a volume is taken as well. Its role is a feature that no repair restores."""
    known = {row[0] for row in reading.tables.get("attachments", ())}
    for disk in domain.further_disks:
        about = {"device": disk.device, "protocol": disk.protocol, "source": disk.source}
        about["features"] = " ".join(sorted({disk.role, "backing-store" if disk.is_of_base else disk.role}))
        about["shareable"] = flag(disk.role == "backing-store") or disk.access.get(
            "shareable", ""
        )  # Clones rest on one image.
        for volume in sorted({disk.volume, disk.stored_as} - known - {""}):
            known.add(volume)
            alias = {"alias_of": disk.volume} if volume != disk.volume else {}
            reading.add("attachments", {"volume": volume, "vm": domain.vm} | about | alias)


def _add_listed(reading: Reading, domain: Domain, ports: list[str], cards: list[Nic]) -> None:
    """Ports that only nova's metadata names. They are reported if `cards` are theirs, in some order."""
    for port in ports:
        if cards:
            about = {"vif": " ".join(sorted({nic.kind for nic in cards})), "features": "unmatched"}
            reading.add("ports", {"port": port, "vm": domain.vm, "unseen": "mac network"} | about)
        for ip in domain.listed[port]:
            reading.hold(ANY_SUBNET, ip, port=port, seen="metadata")


def _doubts_of_disks(reading: Reading, domain: Domain) -> tuple[Fields, list[str]]:
    """Some storage shows who has a volume open. Any other disk could be any volume, so the whole host is unsure.
    Also returns the paths that would end the doubt if the backup knew them."""
    is_novas = domain.manager == "nova"
    further = disks.unmatched(domain.further_disks, is_novas)
    dormant = disks.unmatched(domain.dormant or (), is_novas) + [disk for disk in further if disk.role == "next-boot"]
    present = disks.unmatched(domain.disks, is_novas) + further
    if is_hidden := domain.has_another_definition and domain.dormant is None:
        why = f"it is {'rescued' if domain.fields['rescued'] else 'suspended'}, and its saved definition cannot be read"
    elif dormant or present:
        why = (
            f"nothing tells which volume, if any, its disk {(dormant or present)[0].source} is; say so with "
            "its agent's `volumes.source` or `plain_disks`, or with a `path` in the backup's volumes.csv"
        )
    else:
        return {}, []
    paths = own_ids.add_unnamed_disks(reading, domain)
    paths = [] if is_hidden or dormant or len(paths) < len(present) else paths
    if is_hidden or dormant or not (domain.has_disks_open and all(disk.shows_at_storage for disk in present)):
        reading.doubt("attachments", f"VM {domain.vm} may have any volume: {why}.", paths)
    return {"attachments": why}, paths


def _add_vm(reading: Reading, domain: Domain, doubts: Fields) -> None:
    shown = ("device", "bus", "kind", "protocol", "source", "volume")
    listed = [{name: getattr(disk, name) for name in shown} | _for_nova(domain, disk) for disk in domain.disks]
    listing = json.dumps(listed, separators=(",", ":")) if listed else ""
    fields = domain.fields | own_ids.of_plain_guest(domain) | doubts
    reading.add("vms", fields | {"vm": domain.vm, "power": domain.power, "disks": listing})


def _for_nova(domain: Domain, disk: disks.Disk) -> Fields:
    """The name of the image that the disk rests on, and its unit. nova builds on both again."""
    if domain.manager != "nova":
        return {}
    under = [each for each in domain.further_disks if each.role == "backing-store" and each.top == disk.name]
    return {"base": under[0].name if under else ""} | ({"unit": disk.unit} if disk.bus == "scsi" else {})


def _add_attachments(reading: Reading, domain: Domain) -> None:
    ordered = {attachment["volume"]: attachment for attachment in domain.created.get("attachments", ())}
    boots_from_volume = domain.manager == "nova" and not domain.fields["image"]
    first = next((disk for disk in domain.dormant or domain.disks if disk.volume), None)  # Local ones come first.
    for volume, disk in {disk.volume: disk for disk in domain.disks + (domain.dormant or []) if disk.volume}.items():
        if volume in ordered:
            reading.add("attachments", ordered[volume])
            continue
        image = disk.stored_as if disk.stored_as != volume else ""
        about = {"device": disk.device, "bus": disk.bus, "protocol": disk.protocol, "source": disk.source}
        about |= {"boot": flag(boots_from_volume and disk is first), "backend_id": image}
        about |= disk.access | own_ids.of_serial(domain, disk)
        if domain.manager == "nova" and not (about.get("shareable") or about.get("readonly")):
            about["shareable"] = "false"  # nova marks every disk of a multi-attach volume. A person may forget to.
        reading.add("attachments", {"volume": volume, "vm": domain.vm} | about)
        if image:  # Storage knows it by this id alone, and would take it for a volume that nobody has.
            reading.add("attachments", {"volume": image, "vm": domain.vm, "alias_of": volume})


def _add_addresses(reading: Reading, domain: Domain, nic: Nic, port: str, learned: _Learned) -> Fields:
    """Claim the addresses that are surely the port's own, and hold all others that it may use.

    Returns what the port's row says of them.
    """
    listed = domain.listed.get(port, nic.pinned or None)
    seen = dict.fromkeys(learned.heard, "neighbours") | dict.fromkeys(listed or (), "metadata")
    seen |= {ip: "flows" for _, ip in learned.allowed} | dict.fromkeys(learned.bound or (), "ovn")
    allowed = {ip for mac, ip in learned.allowed if mac == nic.mac}
    own = _own_addresses(listed, allowed) if learned.bound is None else set(learned.bound)
    other_macs = {ip: mac for mac, ip in sorted(learned.allowed) if ip not in allowed}
    is_pinned = port not in domain.listed and learned.bound is None
    unseen = "shared sharers" if is_pinned and len(nic.pinned) > 1 else ""  # A filter does not mark shared ones.
    unclaimed = []
    for ip, where in sorted(seen.items()):
        subnet, mac = subnet_id(learned.network, ip) if learned.network else ANY_SUBNET, other_macs.get(ip, nic.mac)
        if learned.network and ip in own:
            marks = {"unseen": unseen, MADE_UP: "subnet" if domain.created else ""}
            reading.add("ips", {"subnet": subnet, "ip": ip, "port": port} | marks)
        else:
            reading.hold(subnet, ip, port=port, mac=mac, seen=where)
            unclaimed.append(f"{ip},{mac},{where}")
    # An address has one row, but may have several MACs.
    further = {(mac, ip) for mac, ip in learned.allowed if mac != other_macs.get(ip, nic.mac)}
    is_known = seen or listed is not None or learned.bound is not None
    basis = "ovn" if learned.bound is not None else "flows" if allowed else "metadata"
    return {
        "addresses": "" if is_known else "unknown",
        # A filter or a lease may name some, but only a cloud's own list has them all.
        "unseen": "ips" if domain.manager != "nova" and learned.bound is None else "",
        **spread("unclaimed", " ".join(unclaimed)),
        **spread("allowed_ranges", f"{learned.ranges} {pairs.listed(further)}".strip()),
        "owned_by": basis if own else "",
    }


def _own_addresses(listed: list[str] | None, allowed: set[str]) -> set[str]:
    """The metadata may be stale. The flows are fresh, but show a shared address just like a fixed one."""
    if not allowed:
        return set(listed or ())
    own = allowed.intersection(listed or ())
    for is_v6 in (False, True):
        candidates = [ip for ip in allowed if (":" in ip) == is_v6]
        should_have_one = listed is None or any((":" in ip) == is_v6 for ip in listed)
        if should_have_one and len(candidates) == 1:
            own.update(candidates)
    return own
