"""What all decisions share."""

from rollcall.model.errors import Refused
from rollcall.replica.rules.grants import checks
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.rules.world import World

Result = tuple[str, int]  # A summary for the audit log, which names all that it concerned, and how many things that is.


def name_some(names: list[str]) -> str:
    """For a refusal."""
    return ", ".join(names[:50]) + (f" and {len(names) - 50} more" if len(names) > 50 else "")


def need_rebuild(world: World) -> None:
    if obstacle := checks.open_for_business(world):
        raise Refused(f"Not yet: {verdicts.why_not_counting(world)}.", code=obstacle.code, next_step=obstacle.next_step)
