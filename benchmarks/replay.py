"""Applies a real replica's log to a ledger the way the store does, and times the rules' thread.

    python -m benchmarks.replay FOLDER [--profile FILE] [--answers FILE]

FOLDER holds the log's segments from the first on. A snapshot removes them, so link them elsewhere during the drill.
The digest of the answers must be the same for two versions of the code that are meant to decide alike.
"""

import argparse
import cProfile
import gc
import resource
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from random import Random
from typing import get_args

import msgspec
import numpy as np
from msgspec.structs import replace
from xxhash import xxh3_64_hexdigest

from rollcall.model import blocks, requests, views
from rollcall.model.protocol import gateway, leases, log
from rollcall.model.protocol.agent import Report
from rollcall.model.signed import Generation, contents
from rollcall.model.tables import KEY_WIDTH
from rollcall.replica.control.follow import follow
from rollcall.replica.control.node import Node
from rollcall.replica.decide.operator import chores
from rollcall.replica.decide.planner import Planner, is_settled
from rollcall.replica.decide.rulings import together
from rollcall.replica.facts import effects, entries
from rollcall.replica.facts.rows.reported import JUDGED
from rollcall.replica.ledger import prefetch
from rollcall.replica.log import frames
from rollcall.replica.log.core.messages import Kind, term_of
from rollcall.replica.queries import readings, status
from rollcall.replica.queries.scopes import Scopes
from rollcall.replica.rules.world import JUDGED_KEYS, World
from rollcall.replica.store.pages import provide_for
from rollcall.replica.store.steps import lasting

AHEAD_BYTES = 16 << 20  # Of the log, handed to the index before it is applied.
TURN_S = 0.05  # Of the log's own time. Then gateways are fed, and the ledger made ready for a read.
ANSWERS = 200  # In a batch.
REPLICA = views.ReplicaView(replica=0, role="follower", term=1, leader=1, serving=True)
SAMPLE = 1500  # Rows of each table, from the agents and from the backup.


def read_log(folder: Path) -> list[log.Entry]:
    found: list[log.Entry] = []
    for path in sorted(folder.glob("*.segment")):
        for _, frame in frames.scan(path.read_bytes()):
            if frame.number:
                del found[frame.number - 1 :]
                found.append(log.Entry(frame.number, term_of(frame.stamp), get_args(Kind)[frame.kind], frame.body))
    return found


class Calm:
    """Leaves out the silences of agents that were starved of processors, and ends a rebuild that was cut short.

    What was ruled of provisions rests on those silences, so it is left out too, and the requests wait."""

    def __init__(self) -> None:
        self._batches, self._at, self._generation, self._backup = Counter[str](), 0.0, 0, ""
        self._reported: dict[str, dict[int, bool]] = {}  # By gateway and connection.
        self._missing: set[int] = set()

    def apply_to(self, log_entries: list[log.Entry]) -> list[log.Entry]:
        calm = [replace(each, data=self._calmed(each)) for each in log_entries]
        for content in self._ending(len(calm)):
            self._at += 0.01
            calm.append(log.Entry(len(calm) + 1, calm[-1].term, "data", entries.encode(content, self._at)))
        return calm

    def _calmed(self, entry: log.Entry) -> bytes:
        if entry.kind != "data":
            holders = leases.decode(entry.data)
            return leases.encode(replace(holders, stale={})) if holders else entry.data
        self._at, content = entries.decode(entry.data)
        match content.entry if isinstance(content, entries.ByClient) else content:
            case gateway.Batch(name, sequence, items):
                self._batches[name] += sequence == self._batches[name] + 1
                for item in items:
                    if isinstance(item, gateway.Opened | gateway.Said):
                        self._reported.setdefault(name, {})[item.connection] = isinstance(item, gateway.Said)
                content = gateway.Batch(name, sequence, [item for item in items if type(item) is not gateway.Quiet])
            case entries.Begin(order=order) if order.generation:
                self._generation = contents(order.generation, Generation).number
                if order.backup != self._backup:
                    self._backup, self._missing = order.backup, set(range(order.parts))
            case entries.Judged(rulings=rulings) as judged:
                kept = [each for each in rulings if not any(isinstance(one, effects.OfJobs) for one in each.effects)]
                content = replace(judged, rulings=kept)
            case entries.BackupPart(number=number):
                self._missing.discard(number)
        return entries.encode(content, self._at)

    def _ending(self, index: int) -> Iterator[entries.Entry]:
        yield entries.CallRound(None)
        yield from (entries.BackupPart(self._backup, n, blocks.pack(blocks.build({}))) for n in sorted(self._missing))
        for first in range(0, max(map(len, self._reported.values())), ANSWERS):
            for name, connections in self._reported.items():
                some = list(connections)[first : first + ANSWERS]
                closed = [gateway.Closed(number) for number in some if not connections[number]]
                self._batches[name] += 1
                yield gateway.Batch(name, self._batches[name], [*closed, gateway.Answered(index + 1, some)])
        yield entries.Warm(self._generation)


def backup_first(log_entries: list[log.Entry]) -> list[log.Entry]:
    """The backup takes the places of the first small entries after the order, which go. No other index moves."""
    kinds, moved = [describe(entry)[1] for entry in log_entries], list(log_entries)
    after = range(kinds.index("Begin") + 1, len(kinds))
    idle = (place for place in after if kinds[place] in ("Renew", "Probe", "Ask"))
    for old, new in zip((place for place in after if kinds[place] in ("Begin", "BackupPart")), idle, strict=False):
        at, content = entries.decode(moved[new].data)[0], entries.decode(moved[old].data)[1]
        moved[old] = replace(moved[old], data=entries.encode(entries.Migrated(), 0))
        moved[new] = replace(moved[new], data=entries.encode(content, at))
    return moved


def describe(entry: log.Entry) -> tuple[float, str]:
    """Its time, and its kind. A batch goes by the kind of item of which it has most."""
    if entry.kind != "data":
        return 0, entry.kind
    at, content = entries.decode(entry.data)
    content = content.entry if isinstance(content, entries.ByClient) else content
    if not (isinstance(content, gateway.Batch) and content.items):
        return at, type(content).__name__
    kinds = Counter[str]()
    for item in content.items:
        if isinstance(item, gateway.Said) and isinstance(item.message, Report):
            kinds["first reports" if item.message.sequence == 1 else "later reports"] += 10
        else:
            kinds[type(item).__name__] += len(item.connections) if isinstance(item, gateway.Answered) else 1
    return at, f"Batch: {kinds.most_common(1)[0][0]}"


class Clock:
    def __init__(self) -> None:
        self.reset()

    def reset(self) -> None:
        self.spent, self.steps, self.longest = Counter[str](), Counter[str](), Counter[str]()

    @contextmanager
    def step(self, kind: str) -> Iterator[None]:
        began = time.thread_time_ns()
        with lasting():
            yield
        took = time.thread_time_ns() - began
        self.spent[kind] += took
        self.steps[kind] += 1
        self.longest[kind] = max(self.longest[kind], took)

    def show(self) -> None:
        print(f"{'':28}{'steps':>8}{'CPU s':>8}{'longest ms':>12}")
        for kind, spent in self.spent.most_common():
            if spent > 2e6:
                print(f"{kind:28}{self.steps[kind]:8}{spent / 1e9:8.3f}{self.longest[kind] / 1e6:12.1f}")
        print(
            f"{'all':28}{self.steps.total():8}{self.spent.total() / 1e9:8.3f}{max(self.longest.values()) / 1e6:12.1f}"
        )


def ask(world: World, clock: Clock, random: Random) -> None:
    """A few of the things that agents have reported, and now and then the status."""
    for table in JUDGED:
        if count := world.claims.length(table):
            ref = readings.ref_of(table, world.claims.columns.row(table, random.randrange(count))[: KEY_WIDTH[table]])
            with clock.step("reads"):
                readings.read(world, ref)
    if random.random() < 0.25:
        with clock.step("status"):
            status.status(world, REPLICA, False, {}, exact=False)


def turn(node: Node, clock: Clock, at: float, attached: dict[str, int]) -> None:
    world, judged = node.world, False
    for name in world.state.fleet.gateways.keys() - attached.keys():
        attached[name] = len(attached)
        node.on_gateway(attached[name], gateway.Attach(name, 0))
    while not judged:
        with clock.step("judging"):
            judged = (
                world.judge(JUDGED_KEYS if world.state.epoch.has_settled else 0) or not world.state.epoch.has_settled
            )
    with clock.step("feeds"):
        node.advance(at, at)
        for _, feed in node.to_gateways:
            msgspec.msgpack.encode(feed)
        node.to_gateways, node.to_log = [], []
    provide_for(world)


def replay(log_entries: list[log.Entry], described: list[tuple[float, str]], clock: Clock) -> World:
    node = Node(0, Random(0))
    node.on_log(log.LogStatus(0, "follower", 1, 1, True, ""))
    world, attached, random = node.world, dict[str, int](), Random(0)
    planner = Planner(random, 0)
    expected = ahead = 0
    turned_at = 0.0
    for entry, (at, kind) in zip(log_entries, described, strict=True):
        if ahead < AHEAD_BYTES // 2 and expected < len(log_entries):
            with clock.step("decoding and the index"):
                while ahead < AHEAD_BYTES and expected < len(log_entries):
                    prefetch.expect(world, log_entries[expected])
                    ahead, expected = ahead + len(log_entries[expected].data), expected + 1
        ahead, ready = ahead - len(entry.data), False
        while not ready:
            with clock.step("decoding and the index"):
                ready = prefetch.is_ready(world)
            if not ready:
                time.sleep(0.005)
        if not world.state.epoch.signed:  # Connecting and standing by are off the clock.
            clock.reset()
        with clock.step(kind):
            node.on_log(log.Committed([entry]))
        while world.cover.behind:
            with clock.step("cover, catching up"):
                world.cover.prepare()
        if at > turned_at + TURN_S:
            turned_at = at
            turn(node, clock, at, attached)
            if world.state.epoch.ordered:
                ask(world, clock, random)
                with clock.step("the leader's planning"):
                    planner.plan(world, at)
    turn(node, clock, turned_at, attached)
    return world


def decide(world: World, clock: Clock) -> None:
    """The decisions that concern most hosts: a roster of them all, and retiring ten racks."""

    def commit(kind: str, content: entries.Entry) -> None:
        entry = log.Entry(world.state.index + 1, world.state.term, "data", entries.encode(content, world.state.at))
        with clock.step(kind):
            follow(world, entry)
        while world.cover.behind:
            with clock.step(kind):
                world.cover.prepare()

    topology, racks = world.topology, sorted(filter(None, world.topology.racks))[:10]
    for source in [
        source for source in world.state.fleet.sources.values() if topology.host_of[source.id].rack in racks
    ]:
        if known := world.state.fleet.gateways.get(source.gateway):
            commit(
                "Batch: Closed", gateway.Batch(source.gateway, known.sequence + 1, [gateway.Closed(source.connection)])
            )
    listed = [{"host": host.name, "kind": host.kind, "rack": host.rack} for host in topology.hosts.values()]
    for kind, what in ("a roster", requests.Roster(hosts=listed)), ("retiring", requests.Retire(racks=racks)):
        commit(kind, entries.Decide("", requests.Decision(id=kind, what=what)))
        while world.state.operator.has_in_hand(kind):
            with clock.step(kind):
                ruling = chores.urgent(world) or chores.next_slice(world)
            commit(kind, together(world, [ruling]))
        assert world.state.operator.decided[kind][0], world.state.operator.decided[kind][1]


def answers(world: World) -> dict[str, object]:
    found: dict[str, object] = {
        "status": status.status(world, REPLICA, False, {}),
        "hosts": status.hosts(world),
        "scopes": Scopes(world).all(),
    }
    for table in JUDGED:
        troubles = sorted(world.troubles.found[table].items())
        found[f"troubles of {table}"] = [(key, each.reason, each.root, sorted(each.sources)) for key, each in troubles]
        keys = [key for key, _ in troubles[:SAMPLE]]
        for columns in (world.claims.columns, world.backup.columns):
            if count := len(columns.keys[table]):
                keys += columns.rows(table, np.linspace(0, count - 1, SAMPLE).astype(np.int64), KEY_WIDTH[table])
        found[f"readings of {table}"] = [readings.read(world, readings.ref_of(table, key)) for key in keys]
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--raw", action="store_true", help="keep agents' silences, and add no roll call")
    parser.add_argument("--backup-first", action="store_true", help="have the backup whole before most reports")
    parser.add_argument("--decisions", action="store_true", help="go on to time a roster and a retirement")
    parser.add_argument("--until", type=int, help="the last entry to apply")
    parser.add_argument("--profile", type=Path, help="write cProfile's statistics here")
    parser.add_argument("--answers", type=Path, help="write the answers here, to see how two digests differ")
    options = parser.parse_args()
    log_entries = read_log(options.folder)[: options.until]
    log_entries = log_entries if options.raw else Calm().apply_to(log_entries)
    log_entries = backup_first(log_entries) if options.backup_first else log_entries
    described, clock, profile = list(map(describe, log_entries)), Clock(), cProfile.Profile()
    gc.freeze()
    gc.set_threshold(2_000, 5, 10_000)
    faults = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
    if options.profile:
        profile.enable()
    world = replay(log_entries, described, clock)
    if options.profile:
        profile.dump_stats(options.profile)
    faults = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt - faults
    print(f"{len(log_entries):,} entries, {len(world.state.fleet.sources):,} agents, {faults:,} page faults here")
    clock.show()
    print("settled" if is_settled(world) else "not settled")
    found = answers(world)
    if options.answers:
        options.answers.write_bytes(msgspec.json.format(msgspec.json.encode(found, order="sorted")))
    digests = {name: xxh3_64_hexdigest(msgspec.json.encode(each, order="sorted"))[:4] for name, each in found.items()}
    print("answers:", *digests.values())
    if options.decisions:
        decide(world, clock := Clock())
        clock.show()


if __name__ == "__main__":
    main()
