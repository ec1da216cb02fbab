"""The lab itself."""

import sys

from tests.real.lab.nodes import MIGRATION_PORTS, Node

CONNECT = """
import socket
open("/proc/sys/net/ipv4/ip_local_port_range", "w").write("49140 49230")
server = socket.create_server(("127.0.0.1", 5672))
links = [socket.create_connection(("127.0.0.1", 5672)) for _ in range(20)]
print(*(link.getsockname()[1] for link in links))
"""


def test_no_connection_takes_a_port_that_a_migration_needs():
    node = Node("busy", 99).boot()
    ports = {int(port) for port in node.run(sys.executable, "-c", CONNECT).split()}
    assert len(ports) == 20
    assert ports.isdisjoint(MIGRATION_PORTS)
