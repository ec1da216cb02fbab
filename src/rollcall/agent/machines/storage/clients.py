"""Names a storage node's clients, and describes its volumes."""

import contextlib
import socket
from itertools import accumulate

from rollcall.agent.machines import settings
from rollcall.agent.machines.network.witnesses import add_links
from rollcall.agent.machines.source import Reading

_GIB = 1 << 30
_KNOWN_AS_BYTES = 24_000  # So that the row fits. A hypervisor's own aliases name the rest.


class Clients:
    """The store waits for an agent by each client's name. An address that has none is waited for as it is."""

    def __init__(self, described: settings.Storage) -> None:
        self._described = described
        self._resolved: dict[str, str] = {}  # For good: a resolver that comes and goes must not change the rows.

    def name(self, address: str = "", initiator: str = "") -> str:
        listed = self._described.clients
        return listed.get(initiator) or listed.get(address) or (self._resolve(address) if address else initiator)

    def identities(self, name: str) -> list[str]:
        return [identity for identity, listed in self._described.clients.items() if listed == name]

    def describe(self, reading: Reading) -> None:
        """Witness the clients in its exports, and say whose the addresses are that an earlier agent could not name."""
        clients = {client for _, _, client, _ in reading.tables.get("exports", ())}
        add_links(reading, "client", clients)
        named = self._resolved | self._described.clients
        present_first = sorted(named.items(), key=lambda pair: (pair[1] not in clients, pair))
        pairs = [f"{identity}={host}" for identity, host in present_first if identity != host]
        sizes = accumulate(len(pair.encode()) + 1 for pair in pairs)
        reading.say("known_as", *(pair for pair, size in zip(pairs, sizes, strict=True) if size < _KNOWN_AS_BYTES))

    def _resolve(self, address: str) -> str:
        if self._described.resolve != "no" and address not in self._resolved:
            self._resolved[address] = address
            with contextlib.suppress(OSError):
                name = socket.gethostbyaddr(address)[0]
                self._resolved[address] = name.partition(".")[0] if self._described.resolve == "short" else name
        return self._resolved.get(address, address)


def add_volume(reading: Reading, volume: str, size_bytes: int, clients: set[str], **attributes: str) -> None:
    """Storage does not know a volume's project, or whether it may be shared."""
    fields = {"volume": volume, "size_gb": str(-(-size_bytes // _GIB)), "unseen": "multiattach project"}
    if size_bytes > _GIB and size_bytes % _GIB:  # As with an encrypted volume, whose image has a header too.
        fields["size_bytes"] = str(size_bytes)
    reading.add("volumes", fields | attributes)
    for client in clients:
        reading.add("exports", {"volume": volume, "client": client})
