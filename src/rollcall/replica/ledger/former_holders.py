"""Which of the VMs that have had a volume must be judged before it is given to another."""

import numpy as np

from rollcall.replica.ledger import traced
from rollcall.replica.ledger.hashing import hash_texts
from rollcall.replica.ledger.world import World

_FEW = 32  # Judging each of so many costs less than the search for traces.


def to_judge(world: World, volume: str) -> list[str]:
    """If their attachments are absent, all are.

    Thousands may have had it in turn. One that nothing else speaks for waits only for a roll call after its end, so
    the last to end in each way stands for the rest.
    """
    rows, listed = world.claims.find("attachments", (volume,)), world.backup.find("attachments", (volume,))
    if len(vms := {claim.row[1] for claim in rows} | {row[1] for row in listed}) <= _FEW:
        return sorted(vms)
    ended = sorted((claim.ending.log_index, claim.row[1], claim.ending.why) for claim in rows if claim.ending)
    wanted = {*{why: vm for _, vm, why in ended}.values(), *(row[1] for row in listed)}
    wanted.update(claim.row[1] for claim in rows if not claim.ending)
    wanted.update(vms & world.state.map.unsure_vms.keys())
    troubled = world.troubles_of("volumes", (volume,)).found["attachments"]
    wanted.update(vm for vm in vms if (volume, vm) in troubled)
    found, keys = traced.find(world), np.array([hash_texts(claim.row[:2]) for claim in rows], np.uint64)
    doubted = found.holds("attachments", keys) | found.awaits("attachments", keys)
    return sorted(wanted.union(rows[place].row[1] for place in np.flatnonzero(doubted)))
