"""The reports that an export's tables, with one row for each resource, have no room for. A repair needs them."""

import re

import numpy as np

from rollcall.model.tables import COLUMNS, Key, gathered, row_fields
from rollcall.replica.columns.column import view
from rollcall.replica.facts.rows import second_hand
from rollcall.replica.facts.rows.reported import BINDING, CURRENT, WITNESS
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.rules.world import World

Rows = list[dict[str, str]]
_ROUTER_DEVICES = ("qr-", "qg-", "sg-", "fg-")  # As neutron names them.
_SHOWN = ("flows", "ovn")  # What shows a port's addresses while its VM runs.


def unshown(world: World) -> dict[str, Rows]:
    return {
        "ips": _other_words(world),
        "exports": _exports_to_no_vm(world),
        "pairs": _pairs(world),
        "leases": _leases(world),
        "unseen_leases": _unseen_leases(world),
        "routers": _on_routers(world),
        "dhcp": _held_as(world, "role", "dhcp"),
        "metadata": _held_as(world, "owner", "network:distributed"),
    }


def _other_words(world: World) -> Rows:
    """On an address in conflict, and on one that a port may use but is not known to own."""
    claims, rows = world.claims, []
    doubtful: set[Key] = {key for key, found in world.troubles.found["ips"].items() if found.reason == "conflict"}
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


def _current(world: World, table: str, *words: str) -> Rows:
    """The rows that have one of these words in their attributes, or all. Of addresses, witnesses' and registrars'."""
    claims = world.claims
    wanted = view(claims.status[table]) == CURRENT
    said = np.flatnonzero(wanted & np.isin(view(claims.role), (BINDING, WITNESS)) if table == "ips" else wanted)
    texts, places = claims.columns.values(table, len(COLUMNS[table]), said)
    has_word = re.compile("|".join(map(re.escape, words))).search
    rows = claims.columns.rows(table, said[np.array([bool(has_word(text)) for text in texts], bool)[places]])
    return [row_fields(table, row) for row in rows]


def _leases(world: World) -> Rows:
    """All that DHCP now gives to a port whose addresses only nova's metadata tells, if that lacks any of them.

    And all that it gives to a stopped VM's port whose addresses its agent only remembers.
    """
    listed = (each for each in _current(world, "ports", "metadata") if each.get("owned_by") == "metadata")
    ports = {each.get("mac"): each["port"] for each in listed}
    stopped = {each["vm"] for each in _current(world, "vms") if each.get("power") == "stopped"}
    shown = (each for each in (_current(world, "ports", *_SHOWN) if stopped else ()) if each.get("owned_by") in _SHOWN)
    remembered = {each.get("mac"): each["port"] for each in shown if each["vm"] in stopped}
    ports |= remembered
    leases = _current(world, "ips", "mac") if ports else []
    leases = [each for each in leases if each.get("mac", "?") in ports and "seen" not in each]

    def is_listed(lease: dict[str, str]) -> bool:
        claims = world.claims.current("ips", (lease["subnet"], lease["ip"]))
        return any(claim.role == "claim" and claim.row[2] == ports[lease["mac"]] for claim in claims)

    macs = {lease["mac"] for lease in leases if lease["mac"] in remembered or not is_listed(lease)}
    found = {(lease["mac"], lease["subnet"], lease["ip"]) for lease in leases if lease["mac"] in macs}
    return [{"mac": mac, "subnet": subnet, "ip": ip} for mac, subnet, ip in sorted(found)]


def _unseen_leases(world: World) -> Rows:
    """All that DHCP now gives to a MAC that no reported port has. The tables also show what it used to give."""
    leases = [each for each in _current(world, "ips", "mac") if "mac" in each and "seen" not in each]
    macs = {each.get("mac") for each in _current(world, "ports")} if leases else set()
    names = "host", "mac", "subnet", "ip"
    found = {tuple(each.get(name, "") for name in names) for each in leases if each["mac"] not in macs}
    return [dict(zip(names, each, strict=True)) for each in sorted(found)]


def _on_routers(world: World) -> Rows:
    """The tables show an address that a router has given up just like one that it has."""
    rows = (each for each in _current(world, "ips", *_ROUTER_DEVICES) if "device" in each)
    names = "host", "device", "port", "ip", "dynamic", "router_read", "nat", "routes"
    found = {
        tuple(" ".join(gathered(each, name)) for name in names)
        for each in rows
        if each["device"].startswith(_ROUTER_DEVICES)
    }
    return [{name: value for name, value in zip(names, each, strict=True) if value} for each in sorted(found)]


def _held_as(world: World, attribute: str, value: str) -> Rows:
    """The addresses that such servers have now. They have one in each subnet with DHCP, and then give it up."""
    rows = (each for each in _current(world, "ips", value.rpartition(":")[2]) if each.get(attribute) == value)
    found = {(each["host"], each["subnet"], each["ip"]) for each in rows}
    return [{"host": host, "subnet": subnet, "ip": ip} for host, subnet, ip in sorted(found)]


def _pairs(world: World) -> Rows:
    """The allowed address pairs that a witness or registrar gives each port."""
    ports = _current(world, "ips", "pairs")
    found = {(each["port"], " ".join(gathered(each, "pairs"))) for each in ports if "pairs" in each}
    return [{"port": port, "pairs": pairs} for port, pairs in sorted(found)]


def _exports_to_no_vm(world: World) -> Rows:
    def is_used(volume: str, client: str) -> bool:
        users = {claim.source.host for claim in world.claims.current("attachments", (volume,))}
        return not users.isdisjoint(world.topology.hosts_named(client))

    rows = sorted(claim.row for claim in world.claims.unused_exports())
    return [row_fields("exports", row) for row in rows if not is_used(row[0], row[2])]
