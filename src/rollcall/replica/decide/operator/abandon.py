"""The operator's word that something which left its host, or may have been created, is not going to arrive."""

from rollcall.model.errors import Refused
from rollcall.replica.decide.operator.common import Result
from rollcall.replica.facts.fleet import displaced
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.rules.moves import traces
from rollcall.replica.rules.world import World


def abandon(world: World, name: str) -> Result:
    state = world.state
    if (job := state.requests.jobs.get(name)) and job.in_doubt:
        outcomes.give_up(world, job)
        return f"Gave up waiting for VM {name} to be created", 1
    for table, noun in (("vms", "VM"), ("ports", "port")):
        traced = table == "vms" and (traces.of(world, name) or traces.witnesses_of(world, name))
        if traced or world.troubles_of(table, (name,)).flying[table].get((name,)) == (table, (name,)):
            _give_up(world, table, name)
            return f"Gave up waiting for {noun} {name} to arrive", 1
    if records := displaced.give_up(world, name):
        for record in records:
            for table, traveller in record.travellers:
                _give_up(world, table, traveller, record.index)
        return f"Gave up waiting for the machine that reported as {name} before", 1
    raise Refused(f"VM {name} is not between hosts.", code="not-moving")


def _give_up(world: World, table: str, name: str, until: int = 0) -> None:
    """On the stays that had ended by this index, or by now."""
    state = world.state
    abandoned = state.operator.abandoned if table == "vms" else state.operator.abandoned_ports
    abandoned[name], state.fleet.changed_index = max(until or state.index, abandoned.get(name, 0)), state.index
    world.claims.touch(table, (name,))
