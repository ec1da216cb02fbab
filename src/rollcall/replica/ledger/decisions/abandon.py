"""The operator's word that something which left its host, or may have been created, is not going to arrive."""

from rollcall.model.errors import Refused
from rollcall.replica.ledger import jobs, traces
from rollcall.replica.ledger.decisions.common import Result
from rollcall.replica.ledger.world import World


def abandon(world: World, name: str) -> Result:
    state, key = world.state, (name,)
    if (job := state.jobs.get(name)) and job.doubt:
        jobs.give_up(world, job)
        return f"Gave up waiting for VM {name} to be created", 1
    for table, noun, abandoned in (("vms", "VM", state.abandoned), ("ports", "port", state.abandoned_ports)):
        traced = table == "vms" and (traces.of(world, name) or traces.witnesses_of(world, name))
        if traced or world.troubles_of(table, key).flying[table].get(key) == (table, key):
            abandoned[name] = state.changed_index = state.index
            world.claims.touch(table, key)
            return f"Gave up waiting for {noun} {name} to arrive", 1
    raise Refused(f"VM {name} is not between hosts.", code="not-moving")
