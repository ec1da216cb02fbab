"""The item about reservations that no VM has taken."""

from collections.abc import Iterator

from rollcall.model.views import QueueItem
from rollcall.replica.facts import clock
from rollcall.replica.queries import reservations
from rollcall.replica.queries.queue.items import command, make_item
from rollcall.replica.rules.world import World

OLD_S = clock.KEPT_S
_ADVICE = (
    "Each keeps its addresses and volumes from others. Cancel one only if its scheduler builds nothing more on it."
)


def reservation_items(world: World) -> Iterator[QueueItem]:
    state = world.state
    old_s = 0 if reservations.is_closed(world) else OLD_S
    aged = (held for held in state.requests.reservations.values() if clock.age_s(state, held.index) >= old_s)
    if not (old := [held for held in aged if not reservations.is_in_use(world, held)]):
        return
    shown = [reservations.view(world, held) for held in old[:3]]
    evidence = [f"Request {each.request} of {each.who}, for VM {each.vm}: {each.because}" for each in shown]
    commands = [command("reservation", "list")]
    commands += [command("reservation", "cancel", each.request) for each in shown if each.state != "cancelling"]
    title = f"Reservations that are still unused: {len(old):,}"
    yield make_item("old-reservations", "", title, [*evidence, _ADVICE], commands)
