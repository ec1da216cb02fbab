"""All that the checks and the simulated people may ask of a ledger. Answers are the API's own views, so a new way of
storing, admitting or merging rows changes at most this file."""

from random import Random

from msgspec.structs import asdict

from rollcall.model import requests
from rollcall.model.errors import BadInput
from rollcall.model.protocol import gateway, log
from rollcall.model.tables import COLUMNS
from rollcall.model.views import ReplicaView
from rollcall.replica.control.node import Node
from rollcall.replica.facts import check, entries
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.facts.requests.state import Phase
from rollcall.replica.queries import diff, explain, lists, plans, provisions, queue, readings, reservations, status
from rollcall.replica.queries.scopes import Scopes
from tests.sim.owed import Violation

_CHANGE_NO_VERDICT = (gateway.Probe, entries.Ask, entries.CallRound)
_REPLICA = ReplicaView(replica=0, role="leader", term=0, leader=0, serving=True)


def row_of(table, fields):
    """Without further attributes."""
    return tuple(fields.get(column, "") for column in COLUMNS[table])


class Reader:
    """Valid until its ledger applies another entry. A resource's name is (table, key)."""

    def __init__(self, world):
        world.judge()
        self._world, self.index = world, world.state.index

    def read(self, name):
        return self.get(readings.ref_of(*name))

    def get(self, ref):
        return readings.read(self._world, ref)

    def explain(self, name):
        return explain.explain(self._world, readings.ref_of(*name))

    def rows(self, name):
        """What agents have reported under this name, ended or not. For a volume, its exports too. `explain` shows the
        same at three times the cost, and the audit compares the two for one name at each state."""
        table, key = name
        tables = (table, "exports") if table == "volumes" else (table,)
        return [(table, claim) for table in tables for claim in self._world.claims.find(table, key)]

    def describe(self, kind, id):
        return explain.explain(self._world, requests.Ref(kind=kind, id=id))

    def objection_to(self, request):
        """Of one that has not been logged: the code of its error or problem."""
        try:
            return provisions.answer(self._world, request).problem.code
        except BadInput as error:
            return error.code

    def has_in_hand(self, request):
        return has_in_hand(self._world, request)

    def of_ended_eras(self):
        return [job.request for job in self._world.state.requests.jobs.values() if job.phase is Phase.ENDED]

    def is_exported(self, volume):
        return any(claim.current and claim.role == "export" for claim in self.describe("volume", volume).claims)

    def listing(self, table):
        return lists.listing(self._world, requests.Filter(kind=readings.KIND[table])).readings

    def scopes(self, names):
        scopes = Scopes(self._world)
        return {name: scopes.get(name).state for name in names}

    def status(self):
        return status.status(self._world, _REPLICA, False, {})

    def hosts(self):
        return {view.host: view for view in status.hosts(self._world)}

    def queue(self):
        return queue.queue(self._world)

    def answer(self, request):
        return provisions.answer(self._world, request)

    def reservations(self):
        return reservations.listing(self._world)

    def cancellation(self, id):
        return reservations.cancellation(self._world, id)

    def diff(self):
        return diff.diff(self._world, "", 1000)

    def draft(self, goal):
        return (plans.leftovers if goal.goal == "leftovers" else plans.draft)(self._world, goal)

    def plans(self):
        return [run.progress for run in self._world.state.plans.runs.values()]

    def scanned_after(self, host):
        """The grant or call after which, the store believes, the scan that it holds of this host began.
        The API does not show this."""
        source = self._world.topology.agent(host)
        return max(source.session, source.round)

    @property
    def roll_call_due(self):
        """Everyone is to answer a call after this index."""
        return max(self._world.state.fleet.round_wanted, self._world.state.fleet.removed_index)

    def answered(self, host):
        """The last call that it has answered."""
        source = self._world.topology.agent(host)
        return source.round if source else 0


def outcome(world, request):
    """None if the caller must ask again. Like the API after a write, these three do not bring the rows up to date."""
    answer = provisions.to_tell(world, request)
    return answer if answer.outcome != "uncertain" or answer == outcomes.outcome(world.state, request) else None


def has_in_hand(world, request):
    return outcomes.is_in_hand(world.state, request)


def decision(world, id):
    return world.state.operator.decided[id]


class Onlooker:
    """The checks' own ledger, which follows the committed log. They read this one at every step, so that the replicas
    merge their rows only when the product would."""

    def __init__(self):
        self._node = Node(0, Random(0))
        self.expired = set()  # Gateways whose lease ran out. A cold start drops them too, but cannot shorten a lease.

    @property
    def index(self):
        return self._node.world.state.index

    def follow(self, committed):
        """Returns whether any verdict may have changed."""
        for entry in committed:
            self._node.on_log(log.Committed([entry]))
            if broken := check.broken(self._node.world.state):
                raise Violation("state", f"after entry {entry.index}: {broken}")
        self._node.to_log.clear()
        contents = {entry.index: entries.decode(entry.data)[1] for entry in committed if entry.kind == "data"}
        lists = {entry.index for entry in committed if entry.kind == "member"}
        self.expired |= {name for name, index in self._node.world.state.fleet.expired.items() if index in lists}
        return any(not isinstance(contents.get(entry.index), _CHANGE_NO_VERDICT) for entry in committed)

    def reader(self):
        return Reader(self._node.world)

    def orders(self):
        """The ids of those that agents may be carrying out."""
        return [task.order.id for source in self._node.world.state.fleet.sources.values() for task in source.tasks]

    def _sources(self, host):
        return self._node.world.topology.sources.get(host, ())

    def tasks(self, host):
        return [task for source in self._sources(host) for task in source.tasks]

    def unheard(self, host):
        return [task for source in self._sources(host) for task in source.unheard]

    def sessions(self, host):
        return [source.session for source in self._sources(host)]

    def job(self, vm):
        return self._node.world.state.requests.jobs.get(vm)

    def memory(self):
        """All that it remembers besides rows, by field."""
        fields = asdict(self._node.world.state)
        return asdict(fields.pop("map")) | fields
