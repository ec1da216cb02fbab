"""Where each batch of a hand-back spent its time, as the store told it."""

import contextlib
import threading
import time
from collections import Counter, defaultdict

from rollcall.model.errors import RollcallError

STAGES = ("chosen", "foreseen", "released", "starting", "first round", "called")


class Batches:
    """Asks the store twice a second, while it is entered."""

    def __init__(self, client):
        self._client, self._stop = client, threading.Event()
        self._thread = threading.Thread(target=self._follow, daemon=True)
        self._spent = defaultdict(lambda: [Counter()])  # By lane and batch: its seconds in each stage, and its size.

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._stop.set()
        self._thread.join()
        print(f"\n{'Seconds of a batch':<24}{'hosts':>8}" + "".join(f"{stage:>13}" for stage in STAGES))
        for lane, batches in self._spent.items():
            for spent in (each for each in batches if each["hosts"]):
                print(f"{lane:<24}{spent['hosts']:>8}" + "".join(f"{spent[stage]:13.1f}" for stage in STAGES))

    def _follow(self):
        before, running = time.monotonic(), {}
        while not self._stop.wait(0.5):
            with contextlib.suppress(RollcallError):
                progress, now = self._client.handback(), time.monotonic()
                lanes = {*self._spent, *progress.lanes, *(each.lane for each in _proposals(progress))}
                for lane in lanes if progress.duties else ():
                    stage = _stage(progress, lane)
                    if running.get(lane) in STAGES[3:] and stage in STAGES[:3]:
                        self._spent[lane].append(Counter())
                    running[lane], spent = stage, self._spent[lane][-1]
                    spent[stage] += now - before
                    spent["hosts"] = progress.lanes.get(lane, spent["hosts"])
                before = now


def _proposals(progress):
    return progress.duties.proposals if progress.duties else ()


def _stage(progress, lane):
    if attempt := next((each for each in progress.duties.attempts if each.lane == lane), None):
        return "called" if attempt.is_done or attempt.is_ending else "first round" if attempt.at_work else "starting"
    if lane in progress.lanes:
        return "released"
    return "foreseen" if any(each.lane == lane for each in _proposals(progress)) else "chosen"
