"""Other machines that this one knows of, and the names by which they may know it.

The store waits for every name that a witness gives, until it is the name or an alias of a host that answers.
"""

import contextlib
import glob
import hashlib
import heapq
import ipaddress
import json
import os
import socket
from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import Path

import psutil

from rollcall.agent.machines import containers, settings
from rollcall.agent.machines.hypervisor import qemu
from rollcall.agent.machines.network.addresses import addresses_in
from rollcall.agent.machines.programs import ProgramFailed, run
from rollcall.agent.machines.source import Reading, Source
from rollcall.model.machine import TUNNEL_ENDS

OVN = "ovn"  # The name under which a cloud that uses OVN waits for an agent that reads its northbound database.
# In a full mesh every host has a tunnel to every other. See journal/what-a-source-cannot-see.md.
MAX_TUNNELS = 64
LLDP_SOCKET = "/run/lldpd.socket"
_LLDP_TIMEOUT_S = 1
_GUEST_DEVICES = ("tap", "vnet", "qvo", "qvb", "macvtap")  # What a guest says of itself names no host.
_INITIATOR = Path("/etc/iscsi/initiatorname.iscsi")


class Cables(Source):
    """The `lldp` source: on a rack's switch, each neighbour is a cable's far end. It forgets a host that is off."""

    may_act_late = False

    def __init__(self, host: str, described: settings.Lldp) -> None:
        self._host, self._timeout_s = host, described.timeout_s

    def read(self) -> Reading:
        reading = Reading(self._host)
        add_links(reading, "", lldp_neighbours(self._timeout_s))
        reading.say("aliases", *(_own_names() - {self._host}))
        reading.say("omits", "cables")
        return reading


def add_surroundings(
    reading: Reading, tunnels: Iterable[str], known_as: Iterable[str], timeout_s: float, *, reads_guests: bool = False
) -> None:
    """`tunnels` and `known_as` are what Open vSwitch adds to the kernel's word."""
    own = {*_own_names(), *filter(None, known_as)}
    peers = {*tunnels, *_kernel_tunnels(timeout_s)} - own
    add_links(reading, "tunnel", some_of(peers, reading.host))
    if os.path.exists(LLDP_SOCKET):
        with contextlib.suppress(ProgramFailed):  # A dead lldpd leaves its socket, and hides nothing of this machine.
            add_links(reading, "lldp", lldp_neighbours(_LLDP_TIMEOUT_S) - own)
    if reads_guests or not _runs_guests():
        reading.say("aliases", *(own - {reading.host}))


def add_links(reading: Reading, via: str, peers: Iterable[str]) -> None:
    for peer in sorted(set(peers) - {"", reading.host}):
        reading.add("links", {"peer": peer, "via": via})


def add_chassis(reading: Reading, ends: Mapping[str, Collection[str]]) -> None:
    """Adds a link to each chassis, with its tunnels' ends. So a silent one is not also awaited under those."""
    for peer in sorted(ends.keys() - {"", reading.host}):
        reading.add("links", {"peer": peer, "via": "chassis", TUNNEL_ENDS: " ".join(sorted(ends[peer]))})


def some_of(peers: Iterable[str], host: str) -> list[str]:
    """Each host draws its own share, and keeps it as other peers come and go."""
    return heapq.nsmallest(MAX_TUNNELS, peers, key=lambda peer: hashlib.sha256(f"{host} {peer}".encode()).digest())


def lldp_neighbours(timeout_s: float) -> set[str]:
    return set(neighbours_in(run(["lldpctl", "-f", "json0"], timeout_s)))


def neighbours_in(listing: bytes) -> Iterator[str]:
    """Each by its name, or else by its management address or its chassis id."""
    for table in json.loads(listing)["lldp"]:
        for interface in table.get("interface", ()):
            if not interface["name"].startswith(_GUEST_DEVICES):
                for chassis in interface.get("chassis", ()):
                    names = (each["value"] for key in ("name", "mgmt-ip", "id") for each in chassis.get(key, ()))
                    yield next(names, "").replace(" ", "_")


def _runs_guests() -> bool:
    """Then only its hypervisor's agent may answer for it, or its VMs would pass for gone."""
    roots = ["", *(f"/proc/{pid}/root" for pid in containers.of(*containers.LIBVIRT))]
    return any(glob.glob(f"{root}/etc/libvirt/qemu/*.xml") for root in roots) or bool(qemu.running())


def _own_names() -> set[str]:
    name = socket.gethostname()
    found = (each.address for device in psutil.net_if_addrs().values() for each in device)
    names = {name, name.partition(".")[0]}
    names |= {ip for ip in addresses_in(found) if not ipaddress.ip_address(ip).is_loopback}
    if os.access(_INITIATOR, os.R_OK):
        lines = (line.partition("=") for line in _INITIATOR.read_text().splitlines())
        names |= {value.strip() for key, _, value in lines if key == "InitiatorName"}
    return names - {"localhost"}


def _kernel_tunnels(timeout_s: float) -> Iterator[str]:
    """The far ends of VXLAN devices, which neutron's Linux bridge agent names `vxlan-VNI`."""
    if any(name.startswith("vxlan") and not name.startswith("vxlan_sys") for _, name in socket.if_nameindex()):
        ends = addresses_in(entry.get("dst", "") for entry in json.loads(run(["bridge", "-json", "fdb"], timeout_s)))
        yield from (ip for ip in ends if not ipaddress.ip_address(ip).is_multicast)
