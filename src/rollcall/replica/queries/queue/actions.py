"""Actions that may yet take effect. Creates have an item of their own."""

from collections.abc import Iterator

from rollcall.model.views import QueueItem
from rollcall.replica.facts.fleet import pending
from rollcall.replica.queries.queue.items import command, make_item
from rollcall.replica.rules.grants import forgotten, records
from rollcall.replica.rules.world import World

_ADVICE = [
    "Nothing is done that one of them would spoil. Each clears once its result shows, so a plan can be run again.",
    "A step that was uncertain twice may act twice. Once you know that it will not, `abandon` what it names.",
    "You can do the same for the address of a binding, or the volume of an export.",
]
_OF_THE_FORGETFUL = [
    "No address, volume or VM id that such a step could take is given out, and no plan runs that it could spoil.",
    "A request that it could serve stays uncertain.",
    "Once you know that nothing is queued on a host, `abandon` it.",
]


def action_items(world: World) -> Iterator[QueueItem]:
    if found := records.uncertain(world):
        names = sorted(pending.abandonable(world))
        commands = [command("abandon", name) for name in names[:3]]
        title = f"Changes that may yet take effect: {len(found):,}"
        yield make_item("uncertain-actions", "", title, [f"{each}." for each in found[:10]] + _ADVICE, commands)
    if hosts := sorted(world.state.history.forgetful & world.topology.hosts.keys()):
        lines = [f"{forgotten.doubt(host, 'take effect')}." for host in hosts[:10]]
        title = f"Hosts that may have forgotten a step: {len(hosts):,}"
        commands = [command("abandon", host) for host in hosts[:10]]
        yield make_item("forgetful-hosts", "", title, lines + _OF_THE_FORGETFUL, commands)
