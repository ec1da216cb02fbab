"""A folder for a drill's output, which stays if the drill fails."""

import contextlib
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path


@contextlib.contextmanager
def drill_folder() -> Iterator[Path]:
    out = Path(tempfile.mkdtemp(prefix="drill-"))
    try:
        yield out
    finally:
        if any(out.glob("failed-*")):
            print(f"The failed drill's output is kept in {out}")
        else:
            shutil.rmtree(out)
