"""The other machines whose libvirt a daemon may be calling. See journal/bugs/hold-freezes-migrating-guest.md."""

import contextlib
import ipaddress
import struct
from collections.abc import Collection, Iterator
from functools import cache
from pathlib import Path

import psutil

from rollcall.agent.machines import processes
from rollcall.agent.machines.hypervisor import callers

PORTS = (22, 16509, 16514)  # libvirt's by SSH, TCP and TLS.
MOST_NAMED = 400  # So that they fit in one attribute.


def libvirts_called(daemons: Collection[int]) -> list[str]:
    """Returns the addresses to which these or their descendants are connected, on libvirt's ports or through `ssh`.

    An `ssh` that goes through another process shows no address, and is given as `ssh-PID`. Of too many, two are
    given as `unnamed-N`, which no host answers for.
    """
    found, table_of = set[str](), cache(lambda text: dict(_far_ends(text)))
    for pid in {each for daemon in daemons for each in callers.family(daemon)}:
        with contextlib.suppress(OSError, psutil.Error):
            table = table_of("".join(processes.text_of(Path(f"/proc/{pid}/net/{name}")) for name in ("tcp", "tcp6")))
            ends = [table[inode] for inode in callers.sockets_of(pid) if inode in table]
            if psutil.Process(pid).name() == "ssh":
                found |= {address for address, _ in ends} or {f"ssh-{pid}"}
            found |= {address for address, port in ends if port in PORTS}
    return sorted(found)[:MOST_NAMED] + ["unnamed-1", "unnamed-2"][: max(len(found) - MOST_NAMED, 0)]


def _far_ends(table: str) -> Iterator[tuple[str, tuple[str, int]]]:
    """Yields each socket's inode with its peer's address and port. The kernel prints an address in words of its own."""
    for fields in (each for each in map(str.split, table.splitlines()) if each[9:] and ":" in each[2]):
        digits, _, port = fields[2].partition(":")
        words = [int(digits[at : at + 8], 16) for at in range(0, len(digits), 8)]
        address = ipaddress.ip_address(struct.pack(f"={len(words)}I", *words))
        yield fields[9], (str(getattr(address, "ipv4_mapped", None) or address), int(port, 16))
