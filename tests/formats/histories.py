"""Short logs of a release, each with two of its snapshots and with that release's own answers after a restart.

Between them they give a value to every field of its state that the ledger's tests reach, and fields.json lists all.
To record them, once for each release and with its code:
gather candidates with `tests.formats.harvest`, then run `python -m tests.formats.histories FOLDER`.
"""

import io
import json
import sys
from pathlib import Path

import msgspec
import zstandard

from rollcall import __version__
from rollcall.model.errors import RollcallError
from rollcall.model.protocol import agent, gateway, log
from rollcall.model.requests import Provision, Ref
from rollcall.replica.control.follow import follow
from rollcall.replica.facts import entries
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.facts.rows.reported import Notes
from rollcall.replica.facts.state import State
from rollcall.replica.formats import snapshot
from rollcall.replica.queries import explain, readings, status
from rollcall.replica.rules.world import World
from tests.formats import fields
from tests.ledger.desk import Desk

FILE = "histories.json.zst"
_KEY_WIDTH = {"vms": 1, "ports": 1, "volumes": 1, "ips": 2, "attachments": 2}
_CLAIM = "source", "fields", "current", "role", "session", "sequence", "generation", "index", "ended_index", "ended_why"
_RECORD = "index", "at", "kind", "who", "what", "why"


class History(msgspec.Struct):
    name: str
    entries: list[tuple[int, int, str, bytes]]  # From the first, unless only a snapshot can lead to this state.
    snapshots: dict[int, bytes]  # By index. One is of the last entry.
    refs: list[Ref]
    requests: list[Provision]
    answers: dict = {}

    @property
    def cold(self):
        """The entry with which a restart begins."""
        return log.Entry(max(self.snapshots) + 1, 1000, "cold", b"restarted")


def load(folder):
    return msgspec.json.decode(zstandard.decompress((folder / FILE).read_bytes()), type=list[History])


def _some(view, names):
    return [getattr(view, name) for name in names]


def _outcome(world, request):
    try:
        answer = outcomes.outcome(world.state, request)
    except RollcallError as error:
        return error.code
    if not answer:
        return "open" if request.vm in world.state.requests.jobs else "unheard"
    return answer.outcome, answer.host, answer.port, answer.ip, answer.proof, answer.problem and answer.problem.code


def _agents_return(world):
    """Each from its own machine, with nothing new to tell."""
    desk = Desk(order=False)
    desk.world = world
    world.state.fleet.expired.pop("g", None)
    desk.commit(gateway.Renew("g", 1, agent.Position()))
    for number, (host, sources) in enumerate(sorted(world.topology.sources.items()), 1):
        if sources:
            desk.connections[host] = number
            hello = agent.Hello(host, "restarted", 1, 0, 0, max(sources, key=lambda each: each.id).place)
            desk.send(gateway.Opened(number, hello, f"serial-{host}"))
    for host in list(desk.connections):
        if world.state.fleet.gateways["g"].connections[desk.connections[host]].source:
            desk.report(host)
    desk.roll_call()
    desk.roll_call()


def answers(world, history):
    """What was stored, and then the state of each resource once the agents are back."""
    state, names = world.state, {" ".join(filter(None, (r.kind, r.within, r.id))): r for r in history.refs}
    found = {
        "store": (
            state.store,
            state.epoch.generation,
            state.epoch.highest_generation,
            state.backup.id,
            sorted(state.epoch.revoked),
        ),
        "audit": [
            _some(record, _RECORD)
            for record in (*state.audit.decisions, *state.audit.refusals, *state.audit.provisions)
        ],
        "decided": {
            id: (done and done.summary, why and why.code) for id, (done, why) in state.operator.decided.items()
        },
        "plans": {id: (run.progress.state, run.progress.done) for id, run in state.plans.runs.items()},
        "requests": [(request.request, _outcome(world, request)) for request in history.requests],
        "hosts": [_some(host, ("host", "kind", "rack", "attested", "vms")) for host in status.hosts(world)],
        "claims": {name: [_some(c, _CLAIM) for c in explain.explain(world, r).claims] for name, r in names.items()},
    }
    _agents_return(world)
    found["states"] = {name: _some(readings.read(world, ref), ("state", "host")) for name, ref in names.items()}
    return msgspec.json.decode(msgspec.json.encode(found))


def _written(world):
    snapshot.write(world, file := io.BytesIO())
    return file.getvalue()


def _refs(world):
    sides = world.claims.columns, world.backup.columns
    rows = (
        (table, row)
        for table in _KEY_WIDTH
        for side in sides
        for row in side.rows(table, slice(0, len(side.keys[table])))
    )
    keys = sorted({(table, row[: _KEY_WIDTH[table]]) for table, row in rows})
    return [readings.ref_of(table, key) for table, key in keys if all(key)]


def _record(name, whole, last):
    end, world, snapshots = snapshot.read(io.BytesIO(last)), World(), {}
    for entry in whole:
        follow(world, entry)
        if entry.index == len(whole) // 2:
            snapshots[entry.index] = _written(world)
    written = (entries.decode(entry.data)[1] for entry in whole if entry.kind == "data")
    asks = (each.entry if isinstance(each, entries.ByClient) else each for each in written)
    requests = list(dict.fromkeys(ask.request for ask in asks if isinstance(ask, entries.Ask)))
    if (world.state, world.claims.notes.sweeps_from) != (
        end.state,
        end.claims.notes.sweeps_from,
    ):  # Its test set a limit.
        whole, snapshots = [], {}
    snapshots[end.state.index] = last
    history = History(name, list(map(msgspec.structs.astuple, whole)), snapshots, _refs(end), requests)
    follow(end, history.cold)
    history.answers = answers(end, history)
    return history


def record(candidates, folder):
    """The candidate that adds the most fields goes first, until none adds any."""
    kind = tuple[str, set[str], list[log.Entry], bytes]
    found = [msgspec.msgpack.decode(path.read_bytes(), type=kind) for path in sorted(candidates.iterdir())]
    chosen, covered = [], set()
    while (best := max(found, key=lambda each: (len(each[1] - covered), -len(each[2]))))[1] - covered:
        name, used, whole, last = best
        chosen.append(_record(name.removeprefix("tests/ledger/"), whole, last))
        covered |= used
    with (folder / FILE).open("xb") as file:  # Never over a release's files.
        file.write(zstandard.compress(msgspec.json.encode(chosen), 19))
    (folder / "fields.json").write_text(json.dumps(sorted(fields.declared(State, Notes)), indent=0) + "\n")


if __name__ == "__main__":
    record(Path(sys.argv[1]), Path(__file__).parent / __version__)
