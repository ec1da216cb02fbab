"""Once faults stop, the operator abandons those provisions in doubt that no evidence can ever settle.

Only a fault that struck that very create excuses one. Any other must end with no human.
"""

from collections import Counter
from contextlib import contextmanager

from rollcall.model import requests
from rollcall.model.request_ids import era_name, era_of
from rollcall.replica.facts.requests.state import Phase
from tests.sim.recovery import Recovery


class Excuses:
    """What befell each create between the store's order and its saving of the outcome."""

    def __init__(self, sim):
        self.sim, self._struck, self._lost_sessions = sim, set(), set()
        self._unrecorded = set()  # Each host that lost its disk, with each request from before that.
        self._restores, self._restored = 0, set()  # The requests from before the last.

    @property
    def _store(self):
        return self.sim.promises.answers.witness

    def _open(self, host):
        return [task for task in self._store.tasks(host) if task.order.action == "create"]

    def died(self, agent):
        """Its own disk tells that it never began one which had not arrived."""
        self._struck |= {task.order.id for task in self._open(agent.host)} & agent.heard

    def disk_lost(self, host):
        """The store goes on ordering in the old session until it learns of the new one."""
        self._struck |= {task.order.id for task in self._open(host)}
        self._struck |= {task.order.id for task in self._store.unheard(host) if task.intent == "saved"}
        self._unrecorded |= {(host, id) for id in self.sim.promises.receipts.sent}
        self._lost_sessions |= {(host, session) for session in self._store.sessions(host)}

    def broke_off(self, order):
        self._struck.add(order.id)

    def follow(self):
        if (restores := len(self.sim.promises.histories) - 1) > self._restores:
            self._restores, self._restored = restores, set(self.sim.promises.receipts.sent)
        for host, session in self._lost_sessions:
            self._struck |= {task.order.id for task in self._open(host) if task.session == session}

    def explain(self, job):
        may_be_half_made = job.phase is Phase.ENDED and job.request.request in self.sim.promises.receipts.made
        was_begun = job.phase is Phase.ENDED and job.had_leave and job.request.request in self._restored
        if was_begun and (job.host, job.request.request) in self._unrecorded:  # A restore took the saved outcome.
            return True
        return may_be_half_made or any(order.id in self._struck for _, order in job.orders)


class AttendedRecovery(Recovery):
    def _provision_once_more(self):
        """The operator first vouches for each host that the queue names, if it has indeed lost a disk."""
        for host in self._forgetful(self.sim.reader()):
            self.sim.counts["abandoned, a forgetful host"] += 1
            self.sim.decide(requests.Abandon(vm=host))
        super()._provision_once_more()

    def _forgetful(self, reader):
        commands = (each for item in reader.queue() if item.cause == "forgetful-hosts" for each in item.commands)
        return list(filter(self.sim.forgetting.may_have_forgotten, (each.split()[2] for each in commands)))

    def _under_way(self, reader):
        """Requests that a forgotten create could serve wait for that word too, and their VMs read unknown until then.

        All else must come right before it.
        """
        sim, waiting = self.sim, super()._under_way(reader)
        older = [id for id in sim.clients.waiting if era_of(id) != era_name(sim.promises.history.era)]
        held = Counter(older + ["a provision"] * len(reader.of_ended_eras()))
        if waiting and Counter(waiting) <= held:
            creators = list(filter(sim.forgetting.may_queue_a_create, self._forgetful(reader)))
            to_come = {("vms", (request.vm,)) for request in reader.of_ended_eras()} - sim.truth.lives.keys()
            awaited = {f"{name} reads unknown unconfirmed" for name in to_come}
            for host in creators if creators and awaited.issuperset(self.discrepancies(reader)) else ():
                sim.counts["abandoned, a forgetful host"] += 1
                self.operator.decide(requests.Abandon(vm=host))
        return waiting


@contextmanager
def attended(sim):
    def look():
        if over:
            return
        sim.clock.after(0.5, look)
        if sim.operator.waiting or not sim.operator.ordered or sim.plane.moving:
            return
        status = (reader := sim.reader()).status()
        if status.settled and status.provisioning and (vm := _unconfirmable(sim, reader)):
            sim.counts["abandoned, a provision in doubt"] += 1
            sim.operator.decide(requests.Abandon(vm=vm))

    over = False
    sim.clock.after(0.5, look)
    try:
        yield
    finally:
        over = True


def _unconfirmable(sim, reader):
    """Never one whose VM runs as it was made: the store must confirm that unaided."""
    items = (item for item in reader.queue() if item.cause == "uncertain-provisions")
    for vm in (each.split()[2] for item in items for each in item.commands if each.startswith("rollcall abandon")):
        if not ((job := sim.promises.answers.witness.job(vm)) and sim.excuses.explain(job)):
            continue
        life = sim.truth.lives.get(("vms", (vm,)))
        made = [each.rows for each in sim.promises.receipts.made.get(job.request.request, ())]
        if not any(_runs_whole(box, row, tables) for box, row in (life.holders if life else ()) for tables in made):
            return vm
    return None


def _runs_whole(box, vm, made):
    here = {_part(table, row) for table, row in box.rows()}
    parts = (_part(table, row) for table in made if table != "vms" for row in made[table])
    return vm[6] != "stopped" and vm[2] == made["vms"][0][2] and here.issuperset(parts)


def _part(table, row):
    return table, row[: 1 if table == "ports" else 2]
