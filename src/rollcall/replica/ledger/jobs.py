"""Recording what the leader has decided of a provision."""

from rollcall.replica.facts import effects
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet.state import Task
from rollcall.replica.facts.requests import outcomes, reservations, terms
from rollcall.replica.facts.requests.state import Phase


def record(facts: Facts, effect: effects.OfJobs) -> None:
    """Records what the leader has decided of one job."""
    state = facts.state
    job = state.requests.jobs[effect.vm]
    if isinstance(effect, effects.CreateUnheard):
        job.create_unheard = effect.is_so
        return
    said, job.said = job.said, None
    state.requests.due.pop(effect.vm, None)
    match effect:
        case effects.Granted():
            facts.reserved.remove(job)
            job.exported = job.exported if job.host == effect.host else []
            job.host, job.ips, job.proofs, job.orders = effect.host, effect.ips, effect.proofs, effect.orders
            job.bound_in, job.volume_ids, job.choice = effect.bound_in, effect.volume_ids, None
            job.tries, job.generation = job.tries + 1, state.epoch.generation
            job.enter(Phase.ORDERED)
            facts.reserved.add(job)
        case effects.OrderSent():
            del job.orders[: bool(said)]
            order, source = job.orders[0][1], state.fleet.sources[effect.source]
            job.exported += [order.resource] * (order.action == "export")
            source.tasks.append(
                Task(order, source.session, effect.vm, intent="awaited" if order.action == "create" else "")
            )
            facts.changed(source)
        case effects.Requeued():
            facts.reserved.remove(job)
            job.taken += [job.orders[0][1].resource] if effect.ip_is_taken else []
            job.orders, job.asked = [], state.index
            job.enter(Phase.WAITING)
        case effects.Doubted():
            job.enter(effect.phase, effect.why)
            job.shows_by = effect.shows_by
        case effects.Succeeded():
            outcomes.succeed(facts, job, effect.host, effect.ips)
        case effects.Failed():
            outcomes.fail(facts, job, effect.problem)
        case effects.ReservationMade():
            reservations.make(facts, job, effect.project)
        case effects.Dismissed():
            outcomes.dismiss(facts, job)
            if effect.is_reused:
                terms.bar(state, job.request)
        case effects.JobAbandoned():
            outcomes.give_up(facts, job)


def give_leave(facts: Facts, effect: effects.LeaveGiven) -> None:
    """Lets the agent that has asked for it begin this VM's create."""
    source = facts.state.fleet.sources[effect.source]
    for task in source.tasks:
        if task.vm == effect.vm and task.asks:
            task.intent, task.asks, facts.state.requests.jobs[task.vm].had_leave = "saved", False, True
            del facts.state.requests.due[task.vm]
            facts.notify(source.gateway, source.connection)
