"""A stopped VM's host cannot see that its port was renumbered, and goes on claiming the former address.

If a DHCP server has seen the port move on, and gives that address to a card that claims it, the old claim is only
a hold. Earlier agents list nothing as `renumbered`, so their reports in a log mean what they did.
"""

from collections.abc import Collection

from rollcall.model.rows import IpRow
from rollcall.model.tables import row_fields, unpack_attributes
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.rows import cards
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.claims import Claims
from rollcall.replica.facts.rows.reported import CLAIM, WITNESS


def is_outdated(claim: Claim[IpRow]) -> bool:
    """Whether its host claims the address, though the row counts only as a hold."""
    return claim.role == "witness" and "witness" not in unpack_attributes(claim.row.attributes)


def recast(facts: Facts) -> None:
    """After every change of rows. Few addresses are ever listed, and mostly none."""
    topology = facts.topology
    for address in sorted({*topology.renumbered.by_owner, *topology.no_longer_renumbered}):
        subnet, _, ip = address.rpartition(",")
        _recast(facts.claims, facts.claims.current("ips", (subnet, ip)), topology.renumbered[address])
    topology.no_longer_renumbered.clear()


def _recast(claims: Claims, rows: list[Claim], moved: Collection[str]) -> None:
    holders = [(row, _own(claims, "ports", row, row.row[2])) for row in rows if row.role == "claim" or is_outdated(row)]
    entries = (row for row in rows if row.role != "claim" and "seen" not in unpack_attributes(row.row[-1]))
    leased = {cards.named(row.row[-1]) for row in entries} - {""}
    has_heir = any(port.get("mac", "").lower() in leased for _, port in holders)
    for row, port in holders:
        mac = port.get("mac", "").lower()
        is_past = has_heir and mac in moved and mac not in leased and _is_remembered(claims, row, port)
        if is_past != is_outdated(row):
            claims.recast_claim(row, WITNESS if is_past else CLAIM)


def _is_remembered(claims: Claims, address: Claim, port: dict[str, str]) -> bool:
    """A suspended guest wakes with the address that it had."""
    vm = _own(claims, "vms", address, port.get("vm", ""))
    is_off = vm.get("manager") == "nova" and vm.get("power") == "stopped" and not vm.get("saved")
    return is_off and port.get("owned_by") in ("flows", "metadata") and not claims.may_bind(address.source)


def _own(claims: Claims, table: str, address: Claim, name: str) -> dict[str, str]:
    """That port or VM, as the source of the address reports it."""
    found = (each for each in claims.current(table, (name,)) if each.source is address.source)
    return next((row_fields(table, each.row) for each in found), {})
