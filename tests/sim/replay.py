"""Applies saved logs in a process of its own: `python -m tests.sim.replay FILE`. It prints each ledger as it grows."""

import sys
from contextlib import ExitStack
from hashlib import md5
from pathlib import Path
from unittest.mock import patch

import msgspec

from rollcall.model.protocol.log import Entry
from tests.sim import chaos
from tests.sim.reader import Onlooker


class Saved(msgspec.Struct):
    seed: int
    profile: str
    entries: list[Entry]
    names: list[tuple[str, tuple[str, ...]]]


def save(runs, path):
    sims = {run: chaos.run(*run) for run in runs}
    logs = [
        Saved(*run, [entry for _, entry in sorted(sim.promises.log.items())], [*sim.truth.known])
        for run, sim in sims.items()
    ]
    path.write_bytes(msgspec.msgpack.encode(logs))


def spelled(value):
    """Sets in order. A dict keeps its own, since that decides what a bound drops first."""
    if isinstance(value, msgspec.Struct):
        return [spelled(each) for each in msgspec.structs.astuple(value)]
    if isinstance(value, set | frozenset):
        return sorted(value)
    if isinstance(value, dict):
        return spelled(list(value.items()))
    return [spelled(each) for each in value] if isinstance(value, list | tuple) else value


def replay(saved):
    onlooker = Onlooker()
    for start in range(0, len(saved.entries), 10):
        onlooker.follow(saved.entries[start : start + 10])
        reader = onlooker.reader()
        parts = {
            "answers": [reader.explain(name) for name in saved.names],
            "hosts": reader.hosts(),
            **onlooker.memory(),
        }
        for name, part in parts.items():
            print(saved.profile, saved.seed, reader.index, name, md5(repr(spelled(part)).encode()).hexdigest())


if __name__ == "__main__":
    for each in msgspec.msgpack.decode(Path(sys.argv[1]).read_bytes(), type=list[Saved]):
        with ExitStack() as stack:
            for limit in chaos.Chaos(each.seed, chaos.PROFILES[each.profile]).limits:
                stack.enter_context(patch.object(*limit))
            replay(each)
