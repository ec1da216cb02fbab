"""A replica takes as many provisions as their agents can do. The ledger is real, and the clock is simulated."""

import asyncio
from collections import Counter, defaultdict
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from rollcall.model import requests
from rollcall.model.errors import QueueFull, Unavailable
from rollcall.model.protocol import agent, log
from rollcall.replica.control import admission
from rollcall.replica.control.node import Node
from rollcall.replica.decide.planner import Planner
from rollcall.replica.facts import entries
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.store.service import StoreService
from tests.ledger.desk import ERA, Desk, host_row, new_id, rows

STEP_S = 0.05
HYPERVISORS = {"a": "r1", "b": "r1", "c": "r2"}
SUBNETS = {"hot": ("r1", "sw1"), "beside": ("r1", "sw1"), "cold": ("r2", "sw2")}


class Replica:
    """Each agent carries out one order at a time, in `takes_s`."""

    def __init__(self, **takes_s):
        self.takes_s, self.busy = takes_s, {}
        racks = HYPERVISORS | {"sw1": "r1", "sw2": "r2"}
        hosts = {host: host_row(host, rack) | {"vcpus": "9999"} for host, rack in racks.items()}
        self.desk = desk = Desk(rows(hosts=list(hosts.values())))
        for host, row in hosts.items():
            subnets = [
                {"subnet": name, "network": name, "cidr": f"10.{n}.0.0/16", "racks": rack, "registrar": registrar}
                for n, (name, (rack, registrar)) in enumerate(SUBNETS.items())
                if registrar == host
            ]
            desk.connect(host)
            desk.report(host, rows(hosts=[row], subnets=subnets))
        desk.settle()
        self.writes, self.count = {}, 0
        self.admission = admission.Admission(self.writes)
        desk._planner = Planner(Random(1), desk.now, self.admission.is_busy)
        self.shed, self.took = Counter(), defaultdict(list)

    def request(self, subnet, **terms):
        self.count += 1
        id = f"{ERA}-{self.count}"
        return requests.Provision(request=id, vm=new_id(id), vcpus=1, ram_mb=1, subnet=subnet, **terms)

    def take(self, request):
        try:
            self.admission.admit(self.desk.world, request, self.desk.now)
        except Unavailable:
            self.shed[request.subnet] += 1
            return False
        self.writes.setdefault(request.request, (request, self.desk.now))
        return True

    def ask(self, subnet, **terms):
        if self.take(request := self.request(subnet, **terms)):
            self.desk.commit(entries.Ask(request))
        return request

    def step(self):
        desk = self.desk
        desk.run(STEP_S, obey=False)
        for host in desk.connections:
            while tasks := desk.source(host).tasks:
                order = tasks[0].order
                if desk.now < self.busy.setdefault(order.id, desk.now + self.takes_s.get(host, 0)) - 1e-6:
                    break
                desk.report(host, order.rows, outcomes=[agent.Outcome(order.id, True)])
        for id, (request, since) in list(self.writes.items()):
            if outcome := outcomes.outcome(desk.state, request):
                del self.writes[id]
                self.took[request.subnet, outcome.outcome].append(desk.now - since)
        self.admission.watch(desk.world, desk.now)

    def run(self, seconds, *streams):
        """A stream is a subnet, a rate and further terms."""
        for step in range(round(seconds / STEP_S)):
            for subnet, rate, terms in streams:
                for _ in range(int((step + 1) * STEP_S * rate) - int(step * STEP_S * rate)):
                    self.ask(subnet, **terms)
            self.step()
        return self


@pytest.mark.parametrize("slow", [{"sw1": 0.3}, {"a": 0.6, "b": 0.6}], ids=["registrar", "hypervisors"])
def test_a_flood_is_served_at_its_agents_pace_and_holds_up_no_other_subnet(slow):
    replica = Replica(**slow).run(15, ("hot", 30, {}), ("cold", 2, {}), ("beside", 0.25, {}))
    assert len(replica.took["hot", "created"]) >= 40
    assert replica.shed.keys() == {"hot"} and max(replica.took["cold", "created"]) < 0.5
    replica.run(6)
    assert not replica.desk.state.requests.jobs and max(replica.took["hot", "created"]) < 10


@pytest.mark.parametrize("takes_s", [0.6, 1e9], ids=["slow", "hung"])
def test_one_slow_hypervisor_is_left_little_of_a_flood_that_another_can_serve(takes_s):
    replica = Replica(a=takes_s).run(8, ("hot", 20, {}))
    assert len(replica.desk.source("a").tasks) <= admission.FIRST_PLACES and not replica.shed


def test_a_replica_proposes_no_host_that_has_work_enough():
    replica, node = Replica(a=1e9), Node(0, Random(1))
    node.world, node.admission = replica.run(3, ("hot", 20, {"host": "a"})).desk.world, replica.admission
    assert {node.ask(replica.request("hot"), "me").choice.host for _ in range(20)} == {"b"}


def test_a_hung_registrar_is_left_few_orders():
    replica = Replica(sw1=1e9).run(5, ("hot", 30, {}), ("cold", 2, {}))
    assert len(replica.desk.source("sw1").tasks) <= admission.FIRST_PLACES and not replica.shed["cold"]


@pytest.mark.parametrize("trouble", ["hung", "silent"])
def test_a_flood_for_one_host_in_trouble_keeps_nobody_from_the_rest_of_its_subnet(trouble):
    replica = Replica(a=1e9)
    if trouble == "silent":
        replica.desk.cut("a")
    replica.run(1, ("hot", 30, {"host": "a"})).run(3, ("hot", 30, {"host": "a"}), ("hot", 5, {"host": "b"})).run(0.5)
    assert len(replica.took["hot", "created"]) == 15


def test_quick_agents_are_given_a_large_burst_once_they_have_been_timed():
    replica = Replica(sw1=STEP_S).run(2, ("hot", 20, {})).run(1)
    for _ in range(50):
        replica.ask("hot")
    assert not replica.shed


def test_a_repeat_is_not_shed_while_new_requests_are():
    replica = Replica(sw1=0.3)
    done = replica.ask("hot")
    replica.run(1)
    under_way = replica.ask("hot")
    replica.run(0.1, ("hot", 400, {})).writes.clear()  # As at another replica.
    assert not replica.take(replica.request("hot"))
    assert replica.take(done) and replica.take(under_way)


def test_a_subnet_that_fills_the_replica_leaves_the_others_their_share():
    replica = Replica()
    replica.desk.cut("sw1")
    taken = [replica.take(replica.request(subnet)) for subnet in ["hot"] * 300 + ["cold"] * 10]
    assert taken == [True] * admission.MOST_WAITING + [False] * (300 - admission.MOST_WAITING) + [True] * 10
    assert sum(replica.take(replica.request(f"no such subnet {n}")) for n in range(300)) == admission.MOST_WAITING // 3


def test_a_shed_request_is_never_proposed():
    replica, node = Replica(), Node(0, Random(1))
    node.world, node.status = replica.desk.world, replace(node.status, serving=True)
    wanted = [replica.request("hot") for _ in range(admission.FIRST_PLACES + 1)]

    async def flood():
        store = StoreService(SimpleNamespace(node=node, loop=asyncio.get_running_loop(), soon=lambda: None))
        taken = [asyncio.create_task(store.provision(each, "me", serial="1")) for each in wanted[:-1]]
        await asyncio.sleep(0)
        with pytest.raises(QueueFull, match="sw1"):
            await asyncio.wait_for(store.provision(wanted[-1], "me", serial="1"), 10)
        assert not any(task.done() for task in taken)

    asyncio.run(flood())
    proposed = b"".join(message.data for message in node.to_log if isinstance(message, log.Propose))
    assert [each.vm.encode() in proposed for each in wanted] == [True] * admission.FIRST_PLACES + [False]
