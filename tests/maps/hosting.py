"""The example panel's map and judge, as files in a test's folder."""

import shlex
import sys
from pathlib import Path

from examples.panel import panel

EXAMPLE = Path(panel.__file__).parent


def map_for(engine, folder, *edits):
    """Writes the example's map, with each pair of `edits` replaced."""
    text = (EXAMPLE / ("mariadb.sql" if engine in ("mariadb", "mysql") else "postgresql.sql")).read_text()
    text = f"-- rollcall: map 1 {engine}\n" + text.partition("\n")[2]
    for old, new in zip(edits[::2], edits[1::2], strict=True):
        assert old in text, old
        text = text.replace(old, new)
    (folder / "map.sql").write_text(text)
    return folder / "map.sql"


def judge_in(folder):
    (judge := folder / "judge").write_text(f"#!/bin/sh\nexec {shlex.join([sys.executable, panel.__file__])}\n")
    judge.chmod(0o755)
    return judge
