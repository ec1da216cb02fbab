"""Addresses that a port holds, by a witness's word, under a subnet that states another network than the port's.

They are taken on the port's network too, and their subnet is a neighbour there. For verdicts, only claims count.
"""

from collections import defaultdict
from collections.abc import Iterable

from rollcall.model.rows import IpRow
from rollcall.model.tables import ANY_SUBNET, Key
from rollcall.replica.facts.fleet.topology import Topology
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.claims import Claims
from rollcall.replica.rules.addresses import crossings


class HeldAstray:
    def __init__(self, topology: Topology, claims: Claims) -> None:
        self._topology, self._claims = topology, claims
        self._under = defaultdict[str, set[str]](set)  # By network: the subnets under which its ports have held any.
        self._strays: dict[str, tuple[str, ...]] = {}  # Those of them that state another.
        self._examples: dict[tuple[str, crossings.Place], Key] = {}  # An address that last showed `holds_on`.
        self._screened = 0, 0  # How many addresses and ports it has looked at,
        self._old_rows = claims.numbering, claims.made_holds  # and what would make it look again.
        self._has_witnesses = False  # Among those addresses. Until then, no new port needs looking up.
        self._described_at = -1

    def find(self, networks: Iterable[str], ip: str) -> list[Claim[IpRow]]:
        """Returns the witnesses' rows that give this address to a port on these networks, under another network's
        subnet.

        Ended ones count too.

        It is exact, although what is kept only grows: replicas ask at different times.
        """
        claims, found = self._claims, list[Claim]()
        self._refresh()
        for network in filter(None, networks):
            if names := self._strays_on(network):
                for name in crossings.subnets_with([claims.columns], names, ip):
                    held = (each for each in claims.find("ips", (name, ip)) if each.role == "witness")
                    found += [each for each in held if self._is_on(network, each.row.port)]
        return found

    def candidates(self, network: str) -> set[str]:
        """Returns every subnet that may pass `holds_on`."""
        self._refresh()
        return self._under.get(network, set()) - {ANY_SUBNET}

    def holds_on(self, name: str, place: crossings.Place) -> bool:
        """Returns whether a port there holds an address under this subnet now. It is exact as well."""
        claims, example = self._claims, self._examples.pop((name, place), None)
        held = (each.row[2:3] for each in claims.current("ips", example) if each.role == "witness") if example else ()
        if not any(port.row.network == place[0] for key in held if key[0] for port in claims.current("ports", key)):
            example = crossings.held_on(claims, name, place)
        if example:
            self._examples[name, place] = example
        return bool(example)

    def _is_on(self, network: str, port: str) -> bool:
        return bool(port) and any(each.row.network == network for each in self._claims.find("ports", (port,)))

    def _refresh(self) -> None:
        claims = self._claims
        if self._old_rows != (old_rows := (claims.numbering, claims.made_holds)):
            self._old_rows, self._screened = old_rows, (0, 0)
        if (lengths := (claims.length("ips"), claims.length("ports"))) != self._screened:
            self._has_witnesses = self._has_witnesses or crossings.has_witnesses(claims, self._screened[0])
            for name, (network, _) in crossings.held_places(claims, *self._screened) if self._has_witnesses else ():
                self._under[network].add(name)
            self._screened, self._strays = lengths, {}
        if self._described_at != self._topology.reach_changes:
            self._described_at, self._strays = self._topology.reach_changes, {}

    def _strays_on(self, network: str) -> tuple[str, ...]:
        if network not in self._strays:
            subnets = filter(None, map(self._topology.subnet, sorted(self._under.get(network, ()))))
            self._strays[network] = tuple(each.name for each in subnets if each.row.network not in ("", network))
        return self._strays[network]
