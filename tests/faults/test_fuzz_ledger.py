"""Nothing that passes the gateway's or the API's checks may raise in the ledger, which would replay it for ever.

More seeds: `python -m tests.faults.test_fuzz_ledger FIRST COUNT`.
"""

import contextlib
import io
import sys
import tracemalloc
from random import Random
from unittest.mock import patch

import msgspec
import pytest

from rollcall.gateway.core.checks import check_message, check_report
from rollcall.model import blocks, requests
from rollcall.model.errors import RollcallError
from rollcall.model.protocol import agent, gateway
from rollcall.model.signed import Generation, verify
from rollcall.model.tables import row_key
from rollcall.replica.api.parts import check_part
from rollcall.replica.columns import intake
from rollcall.replica.control.follow import follow
from rollcall.replica.facts import entries
from rollcall.replica.facts.rows.reported import JUDGED
from rollcall.replica.ledger import prefetch
from rollcall.replica.queries import census, diff, explain, lists, plans, queue, readings, search, status
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.rules.world import World
from rollcall.replica.store import archive
from tests.faults import hostile
from tests.faults.strict import strict_columns
from tests.ledger.desk import KEY, Desk, host_row, rows, scope_counts

STEPS = 80


class Fuzzer:
    """Each step builds an input, puts it through the checks that guard the log, and commits it if it passes."""

    def __init__(self, seed):
        self.random, self.desk = Random(seed), Desk(order=False)
        self.numbers = iter(range(1000, 10**6))
        self.committed = 0

    def run(self):
        steps = {self.report: 10, self.connect: 3, self.liveness: 2, self.provision: 3, self.decide: 3}
        steps |= {self.order: 0.5, self.backup_part: 1, self.plan: 4, self.forget: 0.3, self.desk.restart: 0.3}
        self.random.choice([self.order, self.begin_sound])()
        # Each seed leaves some kinds of step out, or the destructive ones would always hide what the others can do.
        weights = [weight * self.random.choice([0.01, 0.2, 1, 2]) for weight in steps.values()]
        for step in self.random.choices(list(steps), weights, k=STEPS):
            step()
            if self.random.random() < 0.02:
                answers(self.desk.world)

    def begin_sound(self):
        """A cloud in which provisions succeed, so that nonsense also arrives in the middle of them."""
        subnets = [{"subnet": name, "cidr": "10.0.0.0/24", "registrar": by} for name, by in (("a", "sw"), ("b", ""))]
        volumes = [{"volume": name, "host": "st", "multiattach": str(name == "a")} for name in "abc"]
        self.desk.order({})
        for host in hostile.HOSTS:
            self.desk.join(host, {"sw": rows(subnets=subnets), "st": rows(volumes=volumes)}.get(host, {}))
        self.desk.decide(requests.Roster())
        self.desk.settle()
        self.desk.provision("first", subnet="a", volume="b")
        self.desk.connections.clear()
        for name in "abab":
            self.desk.ask(str(next(self.numbers)), subnet=name, volume=self.random.choice(["", "a", "c"]))
        self.plan()

    def passes(self, check):
        try:
            check()
        except RollcallError:
            return False
        self.committed += 1
        return True

    @property
    def state(self):
        return self.desk.world.state

    def connection(self):
        known = list(self.state.fleet.gateways["g"].connections.values())
        return self.random.choice(known) if known else None

    def connect(self):
        random, number = self.random, next(self.numbers)
        odd = [random.choice(hostile.NUMBERS) if random.random() < 0.1 else 0 for _ in range(2)]
        hello = agent.Hello(random.choice(hostile.HOSTS), random.choice("xxxy"), number, *odd)
        if self.passes(lambda: check_message(hello)):
            self.desk.send(gateway.Opened(number, hello, f"serial-{hello.host}"))
            source = self.state.fleet.sources.get(self.state.fleet.last_source)
            if source and source.connection == number and random.random() < 0.7:
                first = blocks.encode(rows(hosts=[host_row(hello.host)]))
                self.desk.send(gateway.Said(number, agent.Report(source.session, 1, source.digest, b"d", added=first)))

    def report(self):
        if (connection := self.connection()) and (source := self.state.fleet.sources.get(connection.source)):
            source = self.random.choice(
                [source, *(s for s in self.state.fleet.sources.values() if s.tasks and s.gateway)]
            )
            held = self.desk.world.claims.rows_of(source)
            report = hostile.report(self.random, source, held, max(self.state.fleet.round, source.called))
            if self.passes(lambda: list(check_report(report, source.host))):
                self.desk.send(gateway.Said(source.connection, report))

    def liveness(self):
        if not (connection := self.connection()):
            return
        random, number = self.random, connection.number
        session = source.session if (source := self.state.fleet.sources.get(connection.source)) else 0
        code = random.choice(["", "older-generation", "other-store", "continuity"])
        declined = agent.Declined(session, code, random.choice([*hostile.NUMBERS, self.state.epoch.generation]))
        said = random.choice([agent.Blinded(""), declined, *[agent.ChallengeReply(connection.challenge)] * 6])
        item = random.choice([gateway.Closed(number), gateway.Quiet(number, not connection.quiet), None, None])
        if self.passes(lambda: check_message(said)):
            self.desk.send(item or gateway.Said(number, said))

    def provision(self):
        self.desk.commit(entries.Ask(hostile.provision(self.random, self.desk.state.history.era)))
        self.plan()

    def decide(self):
        what = hostile.act(self.random, self.state)
        if not isinstance(what, requests.Epoch) or self.is_signed(what.generation):
            self.desk.commit(entries.Decide("operator", requests.Decision(id=str(next(self.numbers)), what=what)))

    def is_signed(self, generation):
        return self.passes(lambda: verify(generation, Generation, KEY.public_key()))

    def order(self):
        random = self.random
        signed = hostile.generation(random, self.state) if random.random() < 0.3 else None
        if signed is None and random.random() < 0.9:
            signed = hostile.sign(Generation(self.state.epoch.highest_generation + 1, self.state.store, 0), KEY)
        order = requests.Rebuild(generation=signed, backup=random.choice(["", "b", "c"]), parts=random.randrange(3))
        if not signed or self.is_signed(signed):
            self.desk.commit(entries.Begin(str(next(self.numbers)), "operator", order))
            for _ in range(4):
                self.backup_part()

    def backup_part(self):
        random = self.random
        tables = hostile.tables(random, random.choice(["", *hostile.HOSTS]), junk=0.05)
        block = hostile.block(random, {table: each for table, each in tables.items() if each or random.random() < 0.1})
        if self.passes(lambda: check_part(block)):
            self.desk.commit(entries.BackupPart(self.state.backup.id, random.randrange(2), block))

    def plan(self):
        for _ in range(3):
            self.desk.run(0.15)
            for source in self.state.fleet.sources.values():
                if source.gateway:
                    self.desk.send(gateway.Answered(max(self.state.fleet.round, source.called), [source.connection]))

    def forget(self):
        self.desk.forget(self.random.randrange(self.state.index + 1))
        self.desk.world.claims.compact()


def answers(world):
    """Every query must answer or refuse. Returns what any replica at this index must agree on."""
    world.judge()
    refs = [requests.Ref(kind="host", id=host) for host in hostile.HOSTS]
    for name in hostile.NAMES:
        refs += [requests.Ref(kind=kind, id=name) for kind in ("vm", "port", "volume", "subnet")]
        refs += [requests.Ref(kind="ip", id=ip, within=name) for ip in hostile.ADDRESSES[:3]]
        refs += [requests.Ref(kind="attachment", id=name, within="a")]
    states = {}
    for ref in refs:
        with contextlib.suppress(RollcallError):
            reading = explain.explain(world, ref).reading
            states[ref] = reading.state, reading.reason
        with contextlib.suppress(RollcallError):
            plans.draft(world, requests.Goal(goal="resolve", ref=ref, keep="hv0"))
    listings = [lists.listing(world, requests.Filter(kind="vm"))]
    with contextlib.suppress(RollcallError):  # Only the client checks the spelling of a backup's addresses.
        listings += [lists.listing(world, requests.Filter(kind=kind)) for kind in ("attachment", "ip")]
    for shown in (reading for listing in listings for reading in listing.readings):
        with contextlib.suppress(RollcallError):
            assert shown == readings.read(world, requests.Ref(kind=shown.kind, id=shown.id, within=shown.within))
    overview = status.status(world, None, False, scope_counts(world)), status.hosts(world), queue.queue(world)
    leftovers = plans.leftovers(world, requests.Goal(goal="leftovers"))
    msgspec.msgpack.encode([listings, overview, leftovers, diff.diff(world, "", 100), search.search(world, "a")])
    archive.write(world, io.BytesIO())
    return states


def census_of(world):
    """The bulk verdicts, which must be those of judging each resource alone, and leave none out."""
    world.judge()
    found = {}
    for table in JUDGED:
        taken, held = census.take(world, table), world.claims.at(table, range(len(world.claims.status[table])))
        listed = [(taken.key(world, entry), census.LABELS[label]) for entry, label in enumerate(taken.label)]
        keys = {row_key(table, row) for row in (*(c.row for c in held), *world.backup.columns.rows(table, slice(None)))}
        alone = {key: verdicts.judge(world, table, key) for key in keys}
        assert sorted(listed) == sorted((key, v[:2]) for key, v in alone.items() for _ in v.shown or [None])
        found[table] = sorted(listed)
    return found


def troubles_of(world):
    """Merging picks the keys to judge. Judging every key must find nothing more."""

    def troubles():
        world.judge()
        # Doubt of a retired registrar may linger. It can withdraw trust, through the log, but decides no verdict.
        doubts = {name: dict(ips) for name, ips in world.troubles.unbound.items() if world.topology.registrars[name]}
        return {table: dict(found) for table, found in world.troubles.found.items()}, doubts

    before = troubles()
    for table in JUDGED:
        for row in world.claims.columns.rows(table, slice(None)):
            world.claims.touch(table, row)
    assert troubles() == before
    return before


def replayed(log, random):
    """A replica that indexes and judges at other moments."""
    replica, eagerness = World(), random.choice([0, 0.2, 1])
    lot_bytes = random.choice([1, 500, intake.LOT_BYTES])
    with patch.object(intake, "LOT_BYTES", lot_bytes), patch.object(intake, "THREADED_BYTES", random.choice([0, 5000])):
        for at, entry in enumerate(log):
            for later in log[at : at + random.choice([0, 3, 30])]:
                prefetch.expect(replica, later)
            follow(replica, entry)
            if random.random() < eagerness:
                replica.judge(random.choice([2, 1000]))
    return replica


def compare(fuzzer):
    fuzzer.desk.restart()
    replica = replayed(fuzzer.desk.log, fuzzer.random)
    for view in (
        answers,
        census_of,
        troubles_of,
        lambda world: (world.state.moves.vanished, world.state.fleet.removed_index),
    ):
        assert view(replica) == view(fuzzer.desk.world)


@strict_columns()
def fuzz(seed):
    fuzzer = Fuzzer(seed)
    fuzzer.run()
    compare(fuzzer)
    return fuzzer


@pytest.mark.parametrize("seed", range(40))
def test_no_checked_input_breaks_the_ledger_or_sets_replicas_apart(seed):
    assert fuzz(seed).committed


def test_a_report_of_many_blocks_and_subnets_costs_memory_by_its_rows():
    desk, names = Desk(), [f"subnet-{number}" for number in range(4000)]
    desk.join("hv0")
    source = desk.source("hv0")
    added = [blocks.encode({"ips": [(name, "10.0.0.1", "port", "hv0", "false", "")]})[0] for name in names]
    report = agent.Report(source.session, source.sequence + 1, source.digest, b"digest", added=added)
    tracemalloc.start()
    try:
        desk.send(gateway.Said(source.connection, report))
        desk.world.judge()
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert [claim.source for name in names for claim in desk.world.claims.current("ips", (name, "10.0.0.1"))] == [
        source
    ] * len(names)
    assert peak < 5000 * len(names)  # A cell for each block and subnet would take 32,000 bytes a row.


if __name__ == "__main__":
    for number in range(int(sys.argv[1]), int(sys.argv[1]) + int(sys.argv[2])):
        print("seed", number, flush=True)
        fuzz(number)
