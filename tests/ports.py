"""Ports that stay free while nobody listens. One that was bound and closed again may go to anyone."""

import ipaddress
import itertools
import os

_FIRST = itertools.cycle(range(17_000, 30_000, 50))


def own_ports():
    """A loopback address of this process's own, and the first of 50 ports below the ephemeral ones."""
    return str(ipaddress.ip_address("127.64.0.0") + os.getpid()), next(_FIRST)
