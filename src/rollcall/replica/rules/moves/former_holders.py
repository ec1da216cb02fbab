"""Which of the VMs that have had a volume must be judged before it is given to another."""

import numpy as np

from rollcall.replica.columns.hashing import hash_texts
from rollcall.replica.rules.moves import traced
from rollcall.replica.rules.verdicts import put_away
from rollcall.replica.rules.world import World

_FEW = 32  # Judging each of so many costs less than the search for traces.


def to_judge(world: World, volume: str, granted: int) -> list[str]:
    """Returns the volume's former VMs whose attachments must be judged.

    If those are absent, all are.

    Thousands may have had it in turn. One that nothing else speaks for waits only for a roll call after its end, so the
    last to end in each way stands for the rest.

    Once a provision has exported the volume, `granted` is the call before that. Its own export looks like a trace of
    every holder that the grant found gone, so only news counts.
    """
    rows, listed = world.claims.find("attachments", (volume,)), world.backup.find("attachments", (volume,))
    vms = {claim.row.vm for claim in rows} | {row.vm for row in listed}
    troubled = world.troubles_of("volumes", (volume,)).found["attachments"]
    wanted = {claim.row.vm for claim in rows if not claim.ending} | {vm for vm in vms if (volume, vm) in troubled}
    wanted.update(vms & world.state.map.unsure_vms.keys())
    if granted:
        return sorted(
            wanted.union(claim.row[1] for claim in rows if claim.ending and claim.ending.log_index >= granted)
        )
    if len(vms) <= _FEW:
        return sorted(vms)
    ended = sorted((claim.ending.log_index, claim.row.vm, claim.ending.why) for claim in rows if claim.ending)
    wanted.update({why: vm for _, vm, why in ended}.values(), (row[1] for row in listed))
    ends = ((claim.row.vm, claim.ending) for claim in rows if claim.ending)
    living = (vm for vm, end in ends if end.why != "deleted" or put_away.may_outlive(world, end))
    wanted.update(vm for vm in living if world.backup.find("vms", (vm,)))
    found, keys = traced.find(world), np.array([hash_texts(claim.row[:2]) for claim in rows], np.uint64)
    doubted = found.holds("attachments", keys) | found.awaits("attachments", keys)
    return sorted(wanted.union(rows[place].row.vm for place in np.flatnonzero(doubted)))
