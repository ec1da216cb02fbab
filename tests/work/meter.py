"""Counts the work that a call makes the store do. Unlike seconds, the counts are the same on a busy machine."""

import gc
import sys
import tracemalloc
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

import rollcall
from rollcall.replica.columns.tables import Columns

SOURCE = str(Path(rollcall.__file__).parent)


class Work(NamedTuple):
    """Each count sees a kind of loop that the others miss."""

    lines: int  # Lines of Rollcall's Python that were run. A loop counts once for each turn.
    cells: int  # Cells that were read out of the columns as text.
    kib: int  # The most memory that was in use at once, which shows numpy's passes over a whole column.


def measure(call):
    """Runs `call`, and returns its work."""
    lines = cells = 0

    def count_line(frame, event, _):
        nonlocal lines
        lines += event == "line"
        return count_line

    def counting(spell):
        def counted(columns, codes):
            nonlocal cells
            cells += len(codes)
            return spell(columns, codes)

        return counted

    gc.collect()
    with (
        patch.object(Columns, "_texts", counting(Columns._texts)),
        patch.object(Columns, "_pooled", counting(Columns._pooled)),
    ):
        tracemalloc.start()
        sys.settrace(lambda frame, *_: count_line if frame.f_code.co_filename.startswith(SOURCE) else None)
        try:
            call()
        finally:
            sys.settrace(None)
            peak = tracemalloc.get_traced_memory()[1]
            tracemalloc.stop()
    return Work(lines, cells, peak >> 10)
