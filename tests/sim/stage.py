"""For scripted incidents: a small cloud with nothing random in it but timing."""

from rollcall.model.machine import Change
from tests.sim.estates import backup_of, bare
from tests.sim.simulation import Simulation
from tests.sim.truth import merged, placed

GAP_S = 20  # For an incident in which a VM is on no host.


def cloud(live=(), backup=(), dark=(), hypervisors=3, base=None, listed=None, gap_s=0, **shape):
    """Running and connected, but not yet ordered to rebuild. A `backup` of None is no backup at all.

    `base` holds the hosts, cables, subnets and volumes, and `listed` those of the backup if they differ."""
    base = base or bare(hypervisors)
    sim = Simulation(merged(base, *live), {} if backup is None else backup_of(listed or base, *backup), **shape)
    sim.plane.declared_gap_s = gap_s
    sim.cut(*dark)
    sim.start().clock.run(1)
    return sim


def rebuilt(*arguments, **named):
    return cloud(*arguments, **named).rebuild()


def shift(sim, vm, source, target, why, migration=""):
    """Move a VM in one instant."""
    source, target = sim.truth.boxes[source], sim.truth.boxes[target]
    held = source.vm(vm)
    sim.truth.change(target, Change(added=placed(held, target.host), migration=migration), vm)
    sim.truth.change(source, Change(removed=held, why=why, migration=migration), vm)


def acts(sim):
    """Every action that any agent has begun, by kind."""
    return {name.removeprefix("did "): count for name, count in sim.counts.items() if name.startswith("did ")}


def refusal(sim, vm=None, **terms):
    answer = sim.provision(vm, **terms)
    return answer.problem.code if answer.outcome == "refused" else answer.outcome


def is_stopped(sim, **terms):
    before = acts(sim)
    return refusal(sim, **terms) == "rolled-back" and acts(sim) == before


def depart(sim, vm, source, why="migrated", **cause):
    """It is on no host until `land`."""
    sim.plane.leave(vm, sim.truth.boxes[source], **({"why": why, **cause} if why else {}))


def land(sim, vm, target, migration=""):
    sim.plane.land(vm, sim.truth.boxes[target], migration)


def delete(sim, vm, host):
    """Its binding and export are left over."""
    box = sim.truth.boxes[host]
    sim.truth.change(box, Change(removed=box.vm(vm), why="deleted"), vm)


def restart(sim, host):
    sim.agents[host].kill()
    sim.agents[host].start()
