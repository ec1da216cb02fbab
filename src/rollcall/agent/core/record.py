"""An agent's record of the steps that may yet take effect. See journal/record-of-steps.md.

The record has a random name for as long as it is whole. So a store that has lost a part of its history can tell
whether this host still knows what it was ordered to do meanwhile.
"""

from collections.abc import Sequence
from typing import NamedTuple

from rollcall.model.pending import Pending


class Record(NamedTuple):
    name: str  # Empty in a copy that anyone but the agent has written or put back.
    steps: tuple[Pending, ...] = ()


def recovered(copies: Sequence[Record], new_name: str) -> Record:
    """Returns the steps of all these copies, under a new name unless the untouched ones agree on theirs."""
    names = {copy.name for copy in copies} - {""}
    steps = tuple(sorted({step for copy in copies for step in copy.steps}))
    return Record(names.pop() if len(names) == 1 else new_name, steps)
