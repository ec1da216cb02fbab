"""Long reads run in a forked child. It sees the ledger frozen at one log position, and the store goes on serving."""

import asyncio
import fcntl
import gc
import mmap
import os
import signal
import socket
import struct
import threading
from collections.abc import AsyncGenerator, Callable, Iterator
from contextlib import suppress
from functools import partial
from typing import BinaryIO, NoReturn

import structlog

from rollcall.model.errors import Unavailable

log = structlog.get_logger()
_PIPE, _PIPE_BYTES = 3, 1 << 20
_HEADER = struct.Struct("<Q?")  # Of a pinned child's answer: its size, and whether the child stays.
_FAILED = "This replica failed while it prepared the answer; its log says why."
alive: set[int] = set()  # The store's children, until they have given their memory back.


def _reap(pid: int) -> None:
    asyncio.get_running_loop().run_in_executor(None, os.waitpid, pid, 0).add_done_callback(lambda _: alive.discard(pid))


def _widen(pipe: int) -> None:
    """Gives the pipe room for a whole chunk, unless the kernel's limits forbid it."""
    with suppress(OSError):
        fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, _PIPE_BYTES)


def _let_go_of_files() -> None:
    """Or a socket would stay open after the store closed it. The numbers stay taken, since libuv and Arrow close
    theirs at each fork, whatever those have become."""
    nothing = os.open(os.devnull, os.O_RDWR)
    for number in map(int, os.listdir("/proc/self/fd")):
        if number > _PIPE:
            os.dup2(nothing, number)


def _become_child(pipe: int, work: Callable[[BinaryIO], None], whole: mmap.mmap) -> NoReturn:
    try:
        gc.freeze()  # Inherited objects must not close their descriptors here.
        gc.disable()  # Queries make few cycles, and many objects for a collection to walk.
        signal.set_wakeup_fd(-1)
        for number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(number, signal.SIG_DFL)
        os.dup2(pipe, _PIPE)
        _let_go_of_files()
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
    _widen(writing)
    if not (pid := os.fork()):
        _become_child(writing, work, whole)
    alive.add(pid)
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
        _reap(pid)
    if not whole[0]:
        raise Unavailable(_FAILED)


async def collect(work: Callable[[BinaryIO], None]) -> bytearray:
    whole = bytearray()  # Joining a large answer at the end would be one long step.
    async for chunk in stream(work):
        whole += chunk
    return whole


def meanwhile(work: Callable[[BinaryIO], None]) -> Iterator[bytes]:
    """For a child: begins this on another core, and returns what it writes. It ends early if the work fails."""
    reading, writing = os.pipe()
    _widen(writing)
    if not (pid := os.fork()):
        _become_child(writing, work, mmap.mmap(-1, 1))
    os.close(writing)

    def written() -> Iterator[bytes]:
        with open(reading, "rb") as pipe:
            yield from iter(partial(pipe.read, _PIPE_BYTES), b"")
        threading.Thread(target=os.waitpid, args=(pid, 0), daemon=True).start()  # Its memory is slow to be freed.

    return written()


class Pinned:
    """A child that stays at its log position, and answers one question after another.

    `prepare` runs in it once. What that returns gives each question's answer, and whether to stay for more.
    """

    def __init__(self, prepare: Callable[[], Callable[[bytes], tuple[bytes, bool]]]) -> None:
        def serve(out: BinaryIO) -> None:
            answer = prepare()
            with open(_PIPE, "rb", closefd=False) as questions:
                for question in questions:  # It ends with the store, whose end of the socket then closes.
                    encoded, stays = answer(question)
                    out.writelines([_HEADER.pack(len(encoded), stays), encoded])
                    out.flush()

        self._socket, theirs = socket.socketpair()
        if not (pid := os.fork()):
            _become_child(theirs.fileno(), serve, mmap.mmap(-1, 1))
        alive.add(pid)
        theirs.close()
        self._socket.setblocking(False)
        self._pid, self._turn, self._asking, self.ended = pid, asyncio.Lock(), 0, False

    @property
    def busy(self) -> bool:
        return self._asking > 0

    async def ask(self, question: bytes) -> bytearray:
        """A caller that gives up leaves the exchange to finish, so that the next one gets its own answer."""
        self._asking += 1
        return await asyncio.shield(self._exchange(question))

    async def _exchange(self, question: bytes) -> bytearray:
        try:
            async with self._turn:
                await asyncio.get_running_loop().sock_sendall(self._socket, question + b"\n")
                size, stays = _HEADER.unpack(await self._receive(_HEADER.size))
                answer = await self._receive(size)
                self.ended |= not stays
                return answer
        except OSError as error:
            self.ended = True
            raise Unavailable(_FAILED) from error
        finally:
            self._asking -= 1
            if self.ended:
                self.end()

    async def _receive(self, size: int) -> bytearray:
        received, loop = bytearray(), asyncio.get_running_loop()
        while len(received) < size:
            if not (chunk := await loop.sock_recv(self._socket, min(size - len(received), 1 << 20))):
                raise ConnectionResetError
            received += chunk
        return received

    def end(self) -> None:
        """Once the questions that it has are answered."""
        self.ended = True
        if self._pid and not self._asking:
            pid, self._pid = self._pid, 0
            self._socket.close()
            os.kill(pid, signal.SIGKILL)
            _reap(pid)
