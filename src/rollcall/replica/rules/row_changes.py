"""How one thing's rows differ, without what no daemon can have done.

A careful reload keeps the addresses of VMs that are gone, so DHCP and security groups get those back. That is no
change, since no guest has them. Nor is what a host has overheard, as in its neighbour cache.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from rollcall.model.actions import LINK_DOWN
from rollcall.model.machine import STOPPED_BY, UP
from rollcall.model.made_up import attribute
from rollcall.model.members import listed_members
from rollcall.model.tables import Row, first_part, gathered, row_fields
from rollcall.replica.columns.column import view
from rollcall.replica.columns.hashing import among, hash_text
from rollcall.replica.facts.rows.reported import BINDING, CURRENT
from rollcall.replica.rules.world import World

FIREWALL = "firewall"
_OVERHEARD = "neighbours"
# A host shows these only of a port that is on its switch. A starting nova-compute puts a stopped VM's there.
_OF_A_PLUG = {
    *("bridge", "network_type", "segment", "physical_network", "cut_off", "qos"),
    *("exact_pairs", "unpaired", "allowed_ranges", "unclaimed", "security_groups"),
}
_LOST, _GAINED = "no longer has ", "now has "


class Differing(NamedTuple):
    """Of two rows of one thing."""

    fields: dict[str, tuple[str, str]]  # But for the firewall.
    rules: list[tuple[str, str]]  # The firewall's, in words. Each has its address if it is about one member of a group.

    def in_words(self) -> str:
        fields = (f"{name} {old or '(none)'} -> {new or '(none)'}" for name, (old, new) in self.fields.items())
        return ", ".join([*fields, *(f"{FIREWALL} {rule}" for rule, _ in self.rules)])


class Comparer:
    """It remembers which addresses some guest has."""

    def __init__(self, began: int = 0) -> None:
        self._began = began  # The log position from which changes count.
        self._in_use: dict[str, set[str]] = {}  # By address, the ports that have it.

    def differing(self, world: World, table: str, old: Row, new: Row) -> Differing:
        """Returns the fields and the firewall's rules that count."""
        before, after = row_fields(table, old), row_fields(table, new)
        rules = _rules_changed(had := before.pop(FIREWALL, ""), firewall := after.pop(FIREWALL, ""))
        self._look_up(world, {address for _, address in rules if address} - self._in_use.keys())
        ignored = {"memberless", STOPPED_BY, UP}  # Those rules pass nothing, and `up` follows the guest.
        if any([_drop_overheard(before), _drop_overheard(after)]):
            ignored.add("addresses")  # It says whether anything names one.
        sides = ((name, (before.get(name, ""), after.get(name, ""))) for name in before | after if name not in ignored)
        fields = {name: values for name, values in sides if values[0] != values[1]}
        if table == "ports" and (fields or rules) and _is_stopped(world, after["vm"]):
            unshown = {"owned_by", "addresses", *(name for name in _OF_A_PLUG if not before.get(name))}
            fields, rules = {name: each for name, each in fields.items() if name not in unshown}, rules * bool(had)
        # A member that no guest has may be a machine that no agent sees, and only neutron can tell.
        counted = (_LOST,) if world.state.handback.control_plane == "openstack" else ()
        rules = [(rule, ip) for rule, ip in rules if not ip or self._in_use[ip] or rule.startswith(counted)]
        if rules and _is_stopped(world, after.get("vm", "")):  # A repair withholds what no running port confirms.
            rules = [(rule, address) for rule, address in rules if not rule.startswith((_LOST, f"{_GAINED}none"))]
        regained = self._regained(world, after.get("vm", ""), firewall, rules) if rules and "@self" in firewall else ()
        return Differing(fields, [each for each in rules if each[0] not in regained])

    def is_in_use(self, address: str) -> bool:
        """Returns whether a guest has this member's address, which a difference has named."""
        return bool(self._in_use[address])

    def _regained(self, world: World, vm: str, firewall: str, rules: list[tuple[str, str]]) -> set[str]:
        """Returns the changes that bring back a member whose own port has had the whole list all along.

        Since 2025.1, neutron's agent forgets a member that migrates away from its host, until it starts anew.
        A member's list speaks only for its own addresses and for ranges, which may be its pairs.
        """
        found, now = set(), _rules(firewall)
        for rule, address in (each for each in rules if each[1] and each[0].startswith(_GAINED)):
            start = rule.removeprefix(_GAINED).removesuffix(address)
            listed = {each for each, ip in now if each.startswith(start) and (ip or "/" in each)}
            for claim in (each for port in self._in_use[address] for each in world.claims.current("ports", (port,))):
                its = attribute(claim.row, FIREWALL)
                is_older = world.claims.provenance("ports", claim).log_index <= self._began
                is_whole = f"{start}self" in its and listed <= dict(_rules(its)).keys()
                if is_older and is_whole and _projects(world, claim.row.vm) == _projects(world, vm):
                    found |= {rule, *(_GAINED + each for each in listed if "/" in each)}
        return found

    def _look_up(self, world: World, addresses: set[str]) -> None:
        """Looks in any subnet, since a firewall names none."""
        if addresses:
            claims, rows = world.claims, _current_rows(world, addresses)
            rows = rows[view(claims.role)[rows] < BINDING]
            self._in_use |= {address: set() for address in addresses}
            for claim in claims.at("ips", rows.tolist()):
                self._in_use.get(claim.row.ip, set()).add(claim.row.port)


def _current_rows(world: World, addresses: set[str]) -> NDArray[np.intp]:
    """Returns the numbers of the rows that have these addresses, in any subnet and any role."""
    rows = np.flatnonzero(view(world.claims.status["ips"]) == CURRENT)
    return rows[among(world.claims.columns.hashes("ips", 1, rows), set(map(hash_text, addresses)))]


def _is_stopped(world: World, vm: str) -> bool:
    return {claim.row.power for claim in world.claims.current("vms", (vm,))} == {"stopped"}


def _projects(world: World, vm: str) -> set[str]:
    return {claim.row.project for claim in world.claims.current("vms", (vm,))}


def columns(row: Row | None) -> Row | None:
    """Returns what counts at once. No starting daemon has reason to pull a card's cable."""
    return row and (*row[:-1], attribute(row, LINK_DOWN))


def is_overheard(address: Row) -> bool:
    """Returns whether a host holds it only because a guest, or another machine, was heard to use it."""
    return attribute(address, "seen") == _OVERHEARD or attribute(address, "role") in ("neighbour", "leased")


def only_reserves(world: World, address: Row) -> bool:
    """Returns whether no guest has the address, or its port. Or only a switch shows it, for one that is stopped."""
    ports = world.claims.current("ports", address[2:3]) if address[2] else ()
    if attribute(address, "seen") == "flows" and ports and all(_is_stopped(world, each.row.vm) for each in ports):
        return True
    return not (ports or any(claim.role == "claim" for claim in world.claims.current("ips", address[:2])))


def _drop_overheard(port: dict[str, str]) -> bool:
    """Takes such addresses out of its fields, and returns whether there were any."""
    listed = gathered(port, "unclaimed")
    if listed:
        for name in [name for name in port if first_part(name) == "unclaimed"]:
            del port[name]
        port["unclaimed"] = " ".join(each for each in listed if not each.endswith(f",{_OVERHEARD}"))
    return any(each.endswith(f",{_OVERHEARD}") for each in listed)


@lru_cache(maxsize=256)
def _rules_changed(old: str, new: str) -> list[tuple[str, str]]:
    """A peer passes alike whether a list has it or a rule of its own, and a repair turns one into the other."""
    before, after = ({each[0].replace(",@", ","): each for each in sorted(_rules(text))} for text in (old, new))
    sides = ((_LOST, before, after), (_GAINED, after, before))
    return [(verb + own[key][0], own[key][1]) for verb, own, other in sides for key in own if key not in other]


def _rules(firewall: str) -> set[tuple[str, str]]:
    """See `machines.network.firewall`. One whose members cannot be read stays whole."""
    found = set()
    for rule in firewall.split():
        start, _, remote = rule.rpartition(",")
        try:
            listed = listed_members(remote, start.split(",")[1])
        except (ValueError, IndexError):
            listed = ()
        for each in listed:
            found.add((f"{start},@{each}", "" if "/" in each or each.isalpha() else each))
        found |= set() if listed else {(rule, "")}
    return found
