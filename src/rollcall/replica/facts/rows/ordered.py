"""An address that a VM was built with, and that its host cannot see on its card. Its row has `port` as `unseen`.

Nothing else can renumber the VM until the cloud's own database has it. So from the first backup that has the VM, the
claim is only a hold, since the guest may still use the address. See journal/bugs/created-vm-never-changes.md.
"""

from rollcall.model.rows import IpRow
from rollcall.model.tables import Row
from rollcall.replica.facts.backup import blanks
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.reported import WITNESS


def is_ordered(address: IpRow) -> bool:
    return "port" in blanks.unseen(address)


def stands(facts: Facts, table: str, row: Row) -> bool:
    """Returns whether the row is such an address, and still a claim.

    If so, its port is true, and the backup's row for the address is an earlier holder's.
    """
    if table != "ips" or not is_ordered(IpRow._make(row)):
        return False
    return any(each.role == "claim" and each.row == row for each in facts.claims.current(table, row[:2]))


def standing(facts: Facts) -> list[int]:
    """Returns the numbers of the rows for which `stands` holds."""
    return [each.number for each in addresses(facts) if each.role == "claim"]


def addresses(facts: Facts, source: int = 0) -> list[Claim[IpRow]]:
    """Returns the current rows of such addresses, of this source or of all."""
    claims, tellers, known = facts.claims, facts.claims.notes.tell_orders, facts.state.fleet.sources
    found: list[Claim[IpRow]] = []
    for id in sorted(tellers & ({source} if source else known.keys())):
        rows = claims.numbers_of("ips", known[id])
        found += claims.at("ips", rows[blanks.each_lacking(claims.columns, "ips", rows)["port"]].tolist())
    return found


def yield_to_the_backup(facts: Facts, source: int = 0) -> None:
    """Makes a hold of each such claim whose port or VM the backup has."""
    for address in addresses(facts, source):
        if address.role == "claim" and _is_listed(facts, address.row.port):
            facts.claims.recast_claim(address, WITNESS)


def _is_listed(facts: Facts, port: str) -> bool:
    vms = (each.row.vm for each in facts.claims.current("ports", (port,)))
    return bool(facts.backup.find("ports", (port,))) or any(facts.backup.find("vms", (vm,)) for vm in vms)
