"""The items about a hand-back that has stopped, or has left hosts behind."""

from collections.abc import Iterator

from rollcall.model.views import QueueItem
from rollcall.replica.queries import handback
from rollcall.replica.queries.queue.items import command, make_item, some
from rollcall.replica.rules import handing_back
from rollcall.replica.rules.world import World

_FIRST = 10**9  # As a weight. Nothing else matters until the hand-back goes on.

_HOW = (
    "If you repaired a dump, they need a second repair: see docs/recover.md. "
    "Otherwise, for BACKUP, give a fresh backup of your database."
)


def handback_items(world: World) -> Iterator[QueueItem]:
    if (release := world.state.handback.release) and (stop := release.stop or next(iter(release.stops), None)):
        title = f"The hand-back has stopped: {stop.why}"
        commands = [*handback.to_hold(world), command("handback")]
        item = make_item("handback-stopped", "", title, stop.evidence, commands)
        item.weight = _FIRST
        yield item
    if free := handing_back.running_free(world):
        evidence = [f"{host}: {', '.join(names)}." for host, names in list(free.items())[:10]]
        evidence.append("Each agent tries to hold them, and its log says why that fails. Stop them by hand.")
        title = f"Hosts whose old daemons run, although a warrant is to hold them: {len(free):,}"
        item = make_item("not-held", "", title, evidence, [])
        item.weight = _FIRST
        yield item
    if left := handing_back.left_behind(world):
        back = [host for host in left if world.topology.answers(host)]
        evidence = [f"Answering now: {some(back)}." if back else "None of them answers yet."]
        evidence += [f"{host}: {why}." for host, why in list(left.items())[:10]]
        title = f"Hosts that the hand-back left: {len(left):,}"
        evidence += [_HOW] * bool(back)
        commands = [command("handback", "--backup", "BACKUP")] * bool(back)
        yield make_item("not-handed-back", "", title, evidence, commands)
