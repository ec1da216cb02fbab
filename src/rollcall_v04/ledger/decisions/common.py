"""What all decisions share."""

from rollcall_v04.ledger import proofs, verdicts
from rollcall_v04.ledger.world import World
from rollcall_v04.model.errors import Refused

Result = tuple[str, int]  # A summary, and how many things it concerned.


def name_some(names: list[str]) -> str:
    return ", ".join(names[:50]) + (f" and {len(names) - 50} more" if len(names) > 50 else "")


def need_rebuild(world: World) -> None:
    if obstacle := proofs.open_for_business(world):
        raise Refused(f"Not yet: {verdicts.why_not_counting(world)}.", code=obstacle.code, next_step=obstacle.next_step)
