"""The reports that an export's tables, with one row for each resource, have no room for. A repair needs them."""

import re
from collections.abc import Callable
from functools import cache

import numpy as np
from numpy.typing import NDArray

from rollcall.model import made_up
from rollcall.model.tables import COLUMNS, VALUE_SEPARATOR, Key, gathered, row_fields
from rollcall.replica.columns.column import view
from rollcall.replica.facts.rows import second_hand
from rollcall.replica.facts.rows.reported import BINDING, CURRENT, WITNESS
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.rules.world import World

Rows = list[dict[str, str]]
_ROUTER_DEVICES = ("qr-", "qg-", "sg-", "fg-")  # As neutron names them.
_ON_ROUTER = re.compile(f"device{VALUE_SEPARATOR}(?:{'|'.join(_ROUTER_DEVICES)})")
_IS_TUNNEL = re.compile(f"via{VALUE_SEPARATOR}tunnel")
_SHOWN = ("flows", "ovn")  # What shows a port's addresses while its VM runs.


class _Current:
    """A table's current rows. Of addresses, witnesses' and registrars'.

    OVN witnesses every address, and few are wanted. So each distinct text is tested before any row is spelled out."""

    def __init__(self, world: World, table: str) -> None:
        claims, self._table, self._columns = world.claims, table, world.claims.columns
        wanted = view(claims.status[table]) == CURRENT
        if table == "ips":
            wanted &= np.isin(view(claims.role), (BINDING, WITNESS))
        self._rows = rows = np.flatnonzero(wanted)
        names = (*COLUMNS[table], "attributes")
        self._values = cache(lambda column: claims.columns.values(table, names.index(column), rows))

    def distinct(self, column: str) -> set[str]:
        return set(self._values(column)[0])

    def where(self, **tests: Callable[[str], object]) -> Rows:
        """Each test is for a column, or for the packed `attributes`."""
        rows = self._columns.rows(self._table, self._rows[self._passing(tests)])
        return [row_fields(self._table, row) for row in rows]

    def values_where(self, column: str, **tests: Callable[[str], object]) -> list[str]:
        texts, places = self._values(column)
        return sorted({texts[place] for place in np.unique(places[self._passing(tests)])})

    def _passing(self, tests: dict[str, Callable[[str], object]]) -> NDArray[np.intp]:
        kept: NDArray[np.intp] = np.arange(len(self._rows))
        for column, test in tests.items():
            texts, places = self._values(column)
            kept = kept[np.fromiter(map(bool, map(test, texts)), np.bool_)[places[kept]]]
            if not len(kept):
                break
        return kept

    def mentioning(self, word: str) -> Rows:
        return self.where(attributes=lambda text: word in text)


def unshown(world: World) -> dict[str, Rows]:
    ips, ports, links = _Current(world, "ips"), _Current(world, "ports"), _Current(world, "links")
    return {
        "ips": _other_words(world),
        "exports": _exports_to_no_vm(world),
        "pairs": _pairs(ips),
        "leases": _leases(world, ips, ports),
        "unseen_leases": _unseen_leases(ips, ports),
        "routers": _on_routers(ips),
        "dhcp": _held_as(ips, "role", "dhcp"),
        "dhcp_lists": _dhcp_lists(world),
        "metadata": _held_as(ips, "owner", "network:distributed"),
        "tunnel_ends": [{"peer": peer} for peer in links.values_where("peer", attributes=_IS_TUNNEL.search)],
        "tunnel_hosts": [{"host": host} for host in links.values_where("host", attributes=_IS_TUNNEL.search)],
    }


def _other_words(world: World) -> Rows:
    """On an address in conflict, and on one that a port may use but is not known to own."""
    claims, rows = world.claims, []
    doubtful: set[Key] = {key for key, found in world.troubles.found["ips"].each() if found.reason == "conflict"}
    held = np.flatnonzero((view(claims.role) == WITNESS) & (view(claims.status["ips"]) == CURRENT))
    texts, places = claims.columns.values("ips", 3, held)
    hosts = world.topology.hosts
    by_hypervisors = np.array([host in hosts and hosts[host].kind == "hypervisor" for host in texts], bool)
    doubtful.update(claims.columns.rows("ips", held[by_hypervisors[places]], 2))
    for key in sorted(doubtful):
        if len(current := claims.current("ips", key)) > 1:
            verdict = verdicts.judge(world, "ips", key)
            about = {"state": verdict.state, "reason": verdict.reason}
            for claim in (each for each in current if each not in verdict.shown):
                role = {"witness": "true"} if claim.role != "claim" else {}
                role = {"outdated": "true"} if second_hand.is_outdated(claim) else role
                rows.append(row_fields("ips", claim.row) | about | role | {"source": f"agent:{claim.source.host}"})
    return rows


def _leased(ips: _Current, is_wanted: Callable[[str], bool]) -> Rows:
    """What DHCP gives to such MACs."""
    rows = ips.where(attributes=lambda text: (mac := made_up.attribute((text,), "mac")) and is_wanted(mac))
    return [each for each in rows if "seen" not in each]


def _leases(world: World, ips: _Current, reported: _Current) -> Rows:
    """All that DHCP now gives to a port whose addresses only nova's metadata tells, if that lacks any of them.

    And all that it gives to a stopped VM's port whose addresses its agent only remembers.
    """
    listed = (each for each in reported.mentioning("metadata") if each.get("owned_by") == "metadata")
    ports = {each.get("mac"): each["port"] for each in listed}
    stopped = cache(lambda: {each["vm"] for each in _Current(world, "vms").where(power=lambda text: text == "stopped")})
    shown = reported.where(attributes=lambda text: "owned_by" in text, vm=lambda vm: vm in stopped())
    remembered = {each.get("mac"): each["port"] for each in shown if each.get("owned_by") in _SHOWN}
    ports |= remembered
    leases = _leased(ips, lambda mac: mac in ports) if ports else []

    def is_listed(lease: dict[str, str]) -> bool:
        claims = world.claims.current("ips", (lease["subnet"], lease["ip"]))
        return any(claim.role == "claim" and claim.row[2] == ports[lease["mac"]] for claim in claims)

    macs = {lease["mac"] for lease in leases if lease["mac"] in remembered or not is_listed(lease)}
    found = {(lease["mac"], lease["subnet"], lease["ip"]) for lease in leases if lease["mac"] in macs}
    return [{"mac": mac, "subnet": subnet, "ip": ip} for mac, subnet, ip in sorted(found)]


def _unseen_leases(ips: _Current, ports: _Current) -> Rows:
    """All that DHCP now gives to a MAC that no reported port has. The tables also show what it used to give."""
    macs = cache(lambda: ports.distinct("mac"))
    leases = _leased(ips, lambda mac: mac not in macs())
    names = "host", "mac", "subnet", "ip"
    found = {tuple(each.get(name, "") for name in names) for each in leases}
    return [dict(zip(names, each, strict=True)) for each in sorted(found)]


def _on_routers(ips: _Current) -> Rows:
    """The tables show an address that a router has given up just like one that it has."""
    rows = (each for each in ips.where(attributes=_ON_ROUTER.search) if "device" in each)
    names = "host", "device", "port", "ip", "dynamic", "router_read", "nat", "routes"
    found = {
        tuple(" ".join(gathered(each, name)) for name in names)
        for each in rows
        if each["device"].startswith(_ROUTER_DEVICES)
    }
    return [{name: value for name, value in zip(names, each, strict=True) if value} for each in sorted(found)]


def _held_as(ips: _Current, attribute: str, value: str) -> Rows:
    """The addresses that such servers have now. They have one in each subnet with DHCP, and then give it up."""
    rows = (each for each in ips.mentioning(value.rpartition(":")[2]) if each.get(attribute) == value)
    found = {(each["host"], each["subnet"], each["ip"]) for each in rows}
    return [{"host": host, "subnet": subnet, "ip": ip} for host, subnet, ip in sorted(found)]


def _dhcp_lists(world: World) -> Rows:
    """Each server's row, if a network has several. On a routed one, each is current only for its own segment."""
    return [
        row_fields("subnets", row) | {"source": f"agent:{world.state.fleet.sources[source].host}"}
        for _, rows in sorted(world.state.map.reported_subnets.items())
        for row, sources in sorted(rows.items())
        if (len(rows) > 1 or len(sources) > 1) and made_up.attribute(row, "neutron_subnets")
        for source in sorted(sources)
    ]


def _pairs(ips: _Current) -> Rows:
    """The allowed address pairs that a witness or registrar gives each port."""
    ports = ips.mentioning("pairs")
    found = {(each["port"], " ".join(gathered(each, "pairs"))) for each in ports if "pairs" in each}
    return [{"port": port, "pairs": pairs} for port, pairs in sorted(found)]


def _exports_to_no_vm(world: World) -> Rows:
    def is_used(volume: str, client: str) -> bool:
        users = {claim.source.host for claim in world.claims.current("attachments", (volume,))}
        return not users.isdisjoint(world.topology.hosts_named(client))

    rows = sorted(claim.row for claim in world.claims.unused_exports())
    return [row_fields("exports", row) for row in rows if not is_used(row[0], row[2])]
