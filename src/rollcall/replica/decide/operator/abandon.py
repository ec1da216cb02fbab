"""The operator's word that something which left its host, or may have been created, is not going to arrive."""

from rollcall.model.errors import Refused
from rollcall.replica.decide.operator.common import Result
from rollcall.replica.facts import effects, news
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.fleet import pending
from rollcall.replica.rules.moves import stopped, traces
from rollcall.replica.rules.world import World


def abandon(world: World, name: str, ruling: Ruling) -> Result:
    state, ruling.names = world.state, [name]
    if (job := state.requests.jobs.get(name)) and job.in_doubt:
        ruling.effects.append(effects.JobAbandoned(name))
        return f"Gave up waiting for VM {name} to be created", 1
    if name not in state.requests.jobs and any(each.vm == name for each in pending.creates(world)):
        ruling.effects.append(effects.CreateAbandoned(name))
        return f"Gave up waiting for VM {name} to be created", 1
    for table, noun in (("vms", "VM"), ("ports", "port")):
        traced = table == "vms" and (traces.of(world, name) or traces.holders_to_ask(world, name))
        if traced or world.troubles_of(table, (name,)).flying[table].get((name,)) == (table, (name,)):
            ruling.effects.append(effects.Abandoned(table, name, state.index))
            return f"Gave up waiting for {noun} {name} to arrive", 1
    if stopped.is_kept(world, name):
        ruling.effects.append(effects.Abandoned("vms", name, state.index))
        return f"Gave up the stopped VM {name}", 1
    if name in pending.abandonable(world):
        ruling.effects.append(effects.ActionsAbandoned(name))
        return f"Gave up waiting for an action on {name}", 1
    if records := state.map.displaced.get(name):
        ruling.hosts = news.presence(world, [name])
        ruling.effects.append(effects.MachinesAbandoned(name))
        ruling.effects += (effects.Abandoned(*each, record.index) for record in records for each in record.travellers)
        return f"Gave up waiting for the machine that reported as {name} before", 1
    if name in state.history.forgetful:
        ruling.effects.append(effects.ActionsAbandoned(name))
        return f"Gave up waiting for any step that {name} has forgotten", 1
    raise Refused(f"VM {name} is not between hosts.", code="not-moving")
