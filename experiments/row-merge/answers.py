"""Prints every answer of a ledger as it follows simulated logs. Run it in two checkouts, and compare what they print.

`answers.py save FILE COUNT` simulates, in the checkout with the index. `answers.py replay FILE` applies the logs.
"""

import sys
from hashlib import md5
from pathlib import Path
from unittest.mock import patch

import msgspec

from rollcall.core.ledger import history
from tests.sim import replay
from tests.sim.reader import Witness

path = Path(sys.argv[2])
if sys.argv[1] == "save":
    replay.save([(seed, profile) for profile in ("medium", "losses") for seed in range(int(sys.argv[3]))], path)
    sys.exit()
for saved in msgspec.msgpack.decode(path.read_bytes(), type=list[replay.Saved]):
    witness = Witness()
    with patch.object(history, "_STEP", 2):
        for start in range(0, len(saved.entries), 10):
            witness.follow(saved.entries[start : start + 10])
            reader = witness.reader()
            if (
                not witness._node.world.state.backup_missing
            ):  # The merge showed a part of the backup as soon as it came.
                answers = [reader.explain(name) for name in saved.names], reader.hosts()
                digest = md5(repr(replay.spelled(answers)).encode()).hexdigest()
                print(saved.profile, saved.seed, reader.index, len(saved.names), digest)
