"""Racks that have gone dark, or come back, together are one item."""

from collections.abc import Iterable
from typing import Literal, NamedTuple

from rollcall.model.made_up import attribute
from rollcall.model.views import HostView, QueueItem
from rollcall.replica.queries import item_names
from rollcall.replica.queries.queue.items import command, make_item, some
from rollcall.replica.rules.world import World

MOST_RACKS_APART = 3  # Of those with no `site`.
_STATES = {
    "silent": ("no answer", ("attest", "retire")),
    "attested": ("attested as off", ("readmit", "retire")),
    "returned": ("back after being attested as off", ("readmit",)),
}
_CHECK = "Its commands are for every one of these racks. First make sure that none is silent for another reason."
Show = Literal["sites", "racks", "both", "only racks"]  # The last leaves out all hosts that are of no lost site.
Groups = dict[tuple[str, str], list[HostView]]  # By cause and rack.


class Site(NamedTuple):
    state: str
    name: str  # Empty if its hosts name none.
    groups: Groups


def _site_of(world: World, hosts: Iterable[str]) -> str:
    """By the `site` column of the roster or the backup, or as its agents say."""
    known = world.state.map
    rows = ((known.roster_hosts.get(h), world.topology.hosts[h].row, known.backup_hosts.get(h)) for h in hosts)
    said = {next(filter(None, (row and attribute(row, "site") for row in own)), "") for own in rows} - {""}
    return said.pop() if len(said) == 1 else ""


def find(world: World, groups: Groups) -> list[Site]:
    """A host that is silent in a rack where others run has a cause of its own."""
    topology, found = world.topology, dict[tuple[str, str], Groups]()
    for (cause, rack), views in groups.items():
        if cause not in ("silent", "returned") or not (rack and (hosts := topology.racks.get(rack))):
            continue
        if cause == "returned" or not any(topology.answers(h) and topology.hosts[h].kind != "switch" for h in hosts):
            state = "attested" if cause == "silent" and all(view.attested for view in views) else cause
            found.setdefault((state, _site_of(world, hosts)), {})[cause, rack] = views
    return [Site(*name, own) for name, own in found.items() if len(own) > (1 if name[1] else MOST_RACKS_APART)]


def item(site: Site) -> QueueItem:
    racks, views = sorted(rack for _, rack in site.groups), [view for own in site.groups.values() for view in own]
    size, (said, verbs) = f"{len(racks):,} racks ({len(views):,} hosts)", _STATES[site.state]
    evidence = [f"Racks: {some(racks)}."]
    if vms := sum(view.vms for view in views):
        evidence.append(f"VMs last reported there: {vms:,}.")
    title = f"Site {site.name}, {size}: {said}" if site.name else f"{size}: {said}"
    found = make_item("returned" if site.state == "returned" else "silent", "", title, evidence, [])
    found.id, found.racks, found.version = f"site:{site.state} {site.name}".strip(), racks, item_names.version(racks)
    found.commands = [command("queue", "--like", "racks")]
    found.commands += [command(verb, "--item", f"{item_names.key(found.id)}-{found.version}") for verb in verbs]
    found.evidence += [_CHECK] * (site.state == "silent")
    return found
