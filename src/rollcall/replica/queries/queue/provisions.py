"""The item about provisions of which nobody knows whether they made a VM."""

from collections.abc import Iterator

from rollcall.model.views import QueueItem
from rollcall.replica.ledger import made
from rollcall.replica.ledger.world import World
from rollcall.replica.queries.queue.items import command, make_item

_ADVICE = [
    "What each has reserved stays reserved. One whose VM is reported whole and running clears by itself.",
    "Otherwise delete whatever it has half made. Once you know that no VM of it runs anywhere, `abandon` it.",
]


def provision_items(world: World) -> Iterator[QueueItem]:
    if not (doubted := [job for job in world.state.jobs.values() if job.doubt]):
        return
    named = [job.request.vm for job in doubted[:3]]
    evidence = [f"VM {job.request.vm}: {job.doubt}." for job in doubted[:3]] + _ADVICE
    commands = [command("explain", "vm", named[0])]
    own = [job.request.vm for job in doubted[:3] if made.may_be_its_own(world, job)]
    commands += [command("plan", "delete", vm) for vm in own if world.claims.current("vms", (vm,))]
    title = f"Provisions that may or may not have made a VM: {len(doubted):,}"
    yield make_item("uncertain-provisions", "", title, evidence, commands + [command("abandon", vm) for vm in named])
