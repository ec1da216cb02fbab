"""Long reads run in a forked child. It sees the ledger frozen at one log position, and the store goes on serving."""

import asyncio
import gc
import mmap
import os
import signal
from collections.abc import AsyncGenerator, Callable
from contextlib import suppress
from typing import BinaryIO, NoReturn

import structlog

from rollcall.model.errors import Unavailable

log = structlog.get_logger()
_PIPE = 3


def _become_child(pipe: int, work: Callable[[BinaryIO], None], whole: mmap.mmap) -> NoReturn:
    try:
        gc.freeze()  # Inherited objects must not close descriptors whose numbers are reused here.
        signal.set_wakeup_fd(-1)
        for number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(number, signal.SIG_DFL)
        os.dup2(pipe, _PIPE)
        os.closerange(_PIPE + 1, os.sysconf("SC_OPEN_MAX"))  # Or a socket would stay open after the store closed it.
        os.nice(5)
        with open(_PIPE, "wb") as out:
            work(out)
            out.flush()
            whole[0] = True
    except BrokenPipeError:
        pass
    except Exception:
        log.exception("a background reader failed")
    finally:
        os._exit(0)


async def stream(work: Callable[[BinaryIO], None]) -> AsyncGenerator[bytes]:
    """Fork, and yield what `work` writes. The child ends when the caller stops reading."""
    loop = asyncio.get_running_loop()
    whole = mmap.mmap(-1, 1)  # Shared. An exit code would come only once the child's copy of the ledger is torn down.
    reading, writing = os.pipe()
    if not (pid := os.fork()):
        _become_child(writing, work, whole)
    os.close(writing)
    reader, finished = asyncio.StreamReader(1 << 20), False
    try:
        pipe = open(reading, "rb", buffering=0)  # noqa: SIM115 - the transport closes it.
        transport, _ = await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), pipe)
        try:
            while chunk := await reader.read(1 << 20):
                yield chunk
            finished = True
        finally:
            transport.close()
    finally:
        if not finished:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        loop.run_in_executor(None, os.waitpid, pid, 0)
    if not whole[0]:
        raise Unavailable("This replica failed while it prepared the answer; its log says why.")


async def collect(work: Callable[[BinaryIO], None]) -> bytes:
    return b"".join([chunk async for chunk in stream(work)])
