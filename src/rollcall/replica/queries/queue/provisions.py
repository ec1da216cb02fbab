"""The item about provisions of which nobody knows whether they made a VM."""

from collections.abc import Iterator

from rollcall.model.views import QueueItem
from rollcall.replica.facts.fleet import pending
from rollcall.replica.queries.queue.items import command, make_item
from rollcall.replica.rules.grants import made
from rollcall.replica.rules.world import World

_LOST = "its host began to make it, and the store no longer has the request"
_ADVICE = [
    "What each has reserved stays reserved. One whose VM is reported whole and running clears by itself.",
    "Otherwise delete whatever it has half made. Once you know that no VM of it runs anywhere, `abandon` it.",
    "If no deletion is offered, a VM with its id may be somebody else's. `abandon` leaves that VM as it is.",
]


def provision_items(world: World) -> Iterator[QueueItem]:
    doubted = [job for job in world.state.requests.jobs.values() if job.in_doubt]
    doubts = {job.request.vm: job.doubt for job in doubted} | dict.fromkeys(pending.lost_vms(world), _LOST)
    if not (named := list(doubts)[:3]):
        return
    evidence = [f"VM {vm}: {doubts[vm]}." for vm in named] + _ADVICE
    commands = [command("explain", "vm", named[0])]
    commands += [command("plan", "delete", job.request.vm) for job in doubted[:3] if made.has_half_made(world, job)]
    title = f"Provisions that may or may not have made a VM: {len(doubts):,}"
    item = make_item("uncertain-provisions", "", title, evidence, commands + [command("abandon", vm) for vm in named])
    item.projects = sorted({job.request.project for job in doubted} - {""})
    yield item
