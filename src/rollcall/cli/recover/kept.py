"""The store's copy of what a hand-back needs of a repair. The verdict is signed, so nobody can forge it."""

from pathlib import Path

import zstandard

from rollcall.backup.verdict import VERDICT
from rollcall.backup.withheld import LISTED
from rollcall.cli.common import say
from rollcall.client import Client
from rollcall.maps.sequel import HOLDS
from rollcall.model.errors import BadInput
from rollcall.model.requests import MAX_KEPT_BYTES, KeepRepair

_NAMES = VERDICT, LISTED, HOLDS


def keep(client: Client, repair: Path) -> None:
    """Gives the store its copy, unless it has that."""
    files = {name: zstandard.compress(path.read_bytes(), 9) for name in _NAMES if (path := repair / name).exists()}
    if any(len(each) > MAX_KEPT_BYTES for each in files.values()):
        say(f"The store cannot keep so large a verdict. Another machine would need a copy of {repair}.", stderr=True)
    elif files != client.recovery(with_repair=True).repair:
        client.decide(KeepRepair(files=files))


def fetch(client: Client, folder: Path) -> bool:
    """Writes the store's copy into the folder, and returns whether there is one."""
    files = client.recovery(with_repair=True).repair
    try:
        for name in _NAMES if files else ():
            (path := folder / name).unlink(missing_ok=True)
            if name in files:
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(zstandard.decompress(files[name]))
    except (OSError, zstandard.ZstdError) as error:
        raise BadInput(f"cannot write the store's copy of the verdict to {folder}: {error}") from error
    return bool(files)
