"""A scratch server that loads the dumps and tries a script, while its caller writes the repair or reads an export."""

from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path
from typing import TypeVar

from rollcall.backup.openstack.dump.databases import Databases
from rollcall.backup.openstack.dump.workers import Worker
from rollcall.database.mysql.scratch import Scratch, scratch_server
from rollcall.openstack.verify.owners import Owners, read_owners
from rollcall.openstack.verify.result import read_result
from rollcall.openstack.verify.side_by_side import SideBySide

T = TypeVar("T")


class Rehearsal:
    """Another process does the work. A thread would wait for the interpreter, which the caller keeps busy."""

    def __init__(self, scratch: Scratch, dumps: list[Path], worker: Worker, in_turn: ThreadPoolExecutor) -> None:
        self.scratch, self._worker, self._in_turn = scratch, worker, in_turn
        self._restored = in_turn.submit(self._run, partial(_restore, dumps))

    def begin(self, script: str, what: str) -> Future[Databases]:
        """The databases as this script leaves them."""

        def once_restored() -> Databases:
            self._restored.result()
            return self._run(partial(_apply, script, what))

        return self._in_turn.submit(once_restored)

    def dumped_owners(self) -> Owners:
        """What the dumps had, before any script."""
        return self._restored.result()

    def _run(self, step: Callable[[Scratch], T]) -> T:
        self._worker.begin(step, self.scratch)
        result: T = self._worker.result()
        return result


@contextmanager
def rehearsing(dumps: list[Path]) -> Iterator[Rehearsal]:
    """The worker is ended first, so that a refusal does not wait for the load."""
    server = scratch_server(dump_bytes=sum(dump.stat().st_size for dump in dumps))
    with server as scratch, ThreadPoolExecutor(1) as in_turn, closing(Worker()) as worker:
        yield Rehearsal(scratch, dumps, worker, in_turn)


def _restore(dumps: list[Path], scratch: Scratch) -> Owners:
    scratch.restore(*dumps)
    return read_owners(scratch)


def _apply(script: str, what: str, scratch: Scratch) -> Databases:
    cut = SideBySide(script, what)
    cut.check(scratch)
    cut.apply(scratch)
    return read_result(scratch)
