"""A reservation on a libvirt network whose DHCP server leases 10.1.0.100 to 10.1.0.110 to any card."""

import sys

import pytest

from rollcall.model.requests import Provision
from tests.machines.samples import NETWORK, SUBNET
from tests.real.machines.cluster import Site
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_plain_libvirt import front, roll_call

__all__ = ["front"]
IP = "10.1.0.105"
# Another guest's DHCP client, which would like the address that it once had. Prints what it is offered.
CLIENT = """
import socket, sys
s = socket.socket(type=socket.SOCK_DGRAM)
s.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
s.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"card")
s.bind(("", 68))
s.settimeout(5)
head = bytes.fromhex("01010600" "00000001" "00008000") + bytes(16) + bytes.fromhex("525400000099")
options = bytes.fromhex("63825363" "350101" "3204") + socket.inet_aton(sys.argv[1]) + bytes([255])
while True:
    s.sendto(head.ljust(236, bytes(1)) + options.ljust(64, bytes(1)), ("255.255.255.255", 67))
    try:
        sys.exit(print(socket.inet_ntoa(s.recv(1500)[16:20])))
    except TimeoutError:
        pass
"""


def offered(node):
    for command in (
        "netns add guest",
        "link add to-guest up master virbr7 type veth peer name card netns guest",
        "-netns guest link set card up",
    ):
        node.run("ip", *command.split())
    address = node.run("ip", "netns", "exec", "guest", sys.executable, "-c", CLIENT, IP).strip()
    node.run("ip", "link", "delete", "to-guest")
    node.run("ip", "netns", "delete", "guest")
    return address


@pytest.mark.usefixtures("front")
@pytest.mark.parametrize("reserve", [False, True])
def test_libvirt_offers_it_to_no_other_card(hv1, reserve):
    with Site({hv1: hypervisor(networks={"front": NETWORK})}) as site, site.client() as client:
        roll_call(site)
        answer = client.provision(Provision(vcpus=1, ram_mb=16, subnet=SUBNET, ip=IP, reserve=reserve))
        assert answer.outcome == ("refused" if reserve else "created")
        assert "DHCP" in answer.problem.message if reserve else offered(hv1) != IP
