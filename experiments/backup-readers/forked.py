"""Reads a backup's pieces in forked processes, or on threads: `python forked.py FOLDER forks|threads PIECE_MIB`."""

import multiprocessing
import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from rollcall.backup import read, sheet


def take(job):
    return read._encode(sheets[job[0]].parse(job[1])).blocks


sheet.PIECE_BYTES = int(sys.argv[3]) << 20
began, before = time.monotonic(), os.times()
contents = read.Contents()
contents.add(Path(sys.argv[1]))
with read._threads() as threads:
    sheets = read._open(contents.tables, threads)
opened = time.monotonic()
forks = ProcessPoolExecutor(len(os.sched_getaffinity(0)), multiprocessing.get_context("fork"))
with forks if sys.argv[2] == "forks" else read._threads() as pool:
    blocks = list(pool.map(take, [(place, number) for place, each in enumerate(sheets) for number in each.pieces]))
    ended = time.monotonic()
cpu = sum(os.times()[:4]) - sum(before[:4])
print(*sys.argv[1:], f"opened {opened - began:.2f} s, read {ended - began:.2f} s, {cpu:.1f} CPU s")
