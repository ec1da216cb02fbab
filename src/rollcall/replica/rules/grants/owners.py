"""Whose a volume is. It holds its owner's data, so it goes to no other project unless the request says so."""

from urllib.parse import quote, unquote

from rollcall.model.made_up import attribute
from rollcall.model.requests import Provision
from rollcall.model.rows import VmRow
from rollcall.model.tables import Key
from rollcall.replica.facts.backup import blanks
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet import pending
from rollcall.replica.facts.requests.reserved import Holder
from rollcall.replica.facts.requests.state import Reservation
from rollcall.replica.facts.rows.claim import Claim

LAST_PROJECT = "last_project"  # In an export, of a volume that names no project: its last VM's. See `spell`.


def _last_word(facts: Facts, table: str, id: str) -> list[Claim]:
    """A departure may be told by the id alone, and that erases no project."""
    return facts.claims.current(table, (id,)) or [c for c in facts.claims.find(table, (id,)) if c.row.project][-1:]


def _project_of(facts: Facts, table: str, id: str) -> set[str]:
    """By its last report. If that names none, every one that the backup gives it."""
    listed = facts.backup.find(table, (id,))
    reported = blanks.naming_owners([claim.row for claim in _last_word(facts, table, id)], listed)
    return {row.project for row in reported} - {""} or {row.project for row in listed} - {""}


def _project_behind(facts: Facts, use: Claim) -> set[str]:
    """If it ended before the backup came, only an earlier one may have named its VM's."""
    backup, (volume,) = facts.state.backup, facts.claims.names.own("volumes", use.row[:1])
    former = backup.former_owners.get(volume, ()) if use.ending and use.ending.log_index < backup.index else ()
    return _project_of(facts, "vms", use.row.vm) or set(former)


def _last_use(facts: Facts, attachments: list[Claim]) -> Claim | None:
    """The last by a VM whose project is known."""
    return next((claim for claim in reversed(attachments) if _project_behind(facts, claim)), None)


def of_volume(facts: Facts, volume: str, but_for: str = "") -> list[str]:
    """Returns the volume's project, or several if its records disagree.

    One that names no project is that of the VM which had it last.

    `but_for` is a VM whose own use does not count.
    """
    key = facts.claims.names.own("volumes", (volume,))
    if named := _project_of(facts, "volumes", key[0]):
        return sorted(named)
    former = facts.state.backup.former_projects.get(key[0])  # Nothing says whether that or its last use is the later.
    return sorted({*_by_its_users(facts, key, but_for), *filter(None, [former])})


def _by_its_users(facts: Facts, key: Key, but_for: str) -> list[str]:
    if use := _last_use(facts, [each for each in facts.claims.find("attachments", key) if each.row.vm != but_for]):
        return sorted(_project_behind(facts, use))
    exported = (word for row in facts.backup.find("volumes", key) for word in attribute(row, LAST_PROJECT).split())
    users = (row.vm for row in facts.backup.find("attachments", key) if row.vm != but_for)
    listed = (project for vm in users for project in _project_of(facts, "vms", vm))
    return sorted(set(map(unquote, exported)) or set(listed) or set(facts.state.backup.former_owners.get(key[0], ())))


def for_grant(facts: Facts, volume: str, but_for: str = "") -> list[str]:
    """Returns the projects that a grant must take for the volume's owners.

    One with no owner is that of the VMs to which it is promised, since no report shows those yet.
    """
    if found := of_volume(facts, volume, but_for):
        return found
    names = facts.claims.names.all(volume)
    promised = {each.request.vm: granted(each) for name in names for each in facts.reserved.volumes.get(name, ())}
    unshown = {each.vm for each in pending.creates(facts, "attachments") if each.row[0] in names}
    promised |= {each.vm: VmRow._make(each.row).project for each in pending.creates(facts, "vms") if each.vm in unshown}
    return sorted({project for vm, project in promised.items() if project and vm != but_for})


def granted(holder: Holder) -> str:
    """Returns the project of the holder's VM. A request that named none was granted its volume's."""
    if isinstance(holder, Reservation):
        return holder.project or holder.request.project
    ordered = (VmRow._make(row).project for _, order in holder.orders for row in order.rows.get("vms", ()))
    return next(ordered, project_for(holder.request, []))


def spell(projects: list[str]) -> str:
    return " ".join(map(quote, projects))


def grounds(facts: Facts, volume: str) -> set[tuple[str, int]]:
    """Returns the rows, by table and number, that history must keep for `of_volume` while the volume exists.

    With each goes the last row of the same thing, which tells how that ended.
    """
    claims, key = facts.claims, facts.claims.names.own("volumes", (volume,))
    exists = claims.current("volumes", key) or facts.backup.find("volumes", key)
    if not exists or _project_of(facts, "volumes", key[0]):
        return set()
    if not (use := _last_use(facts, claims.find("attachments", key))):
        return set()
    vms = _last_word(facts, "vms", use.row.vm) + claims.find("vms", (use.row.vm,))[-1:]
    return {("attachments", use.number), *(("vms", claim.number) for claim in vms)}


def may_have(request: Provision, owners: list[str]) -> bool:
    """Returns whether the request may have a volume that these projects own."""
    if request.volume_project:
        return not owners or request.volume_project in owners
    return not owners or owners == [request.project or owners[0]]


def project_for(request: Provision, owners: list[str]) -> str:
    """Returns the new VM's project."""
    return request.project or request.volume_project or next(iter(owners), "")
