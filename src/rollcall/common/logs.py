"""Structured logs on stderr: JSON lines, or plain columns on a terminal. ROLLCALL_LOG_LEVEL sets the level."""

import logging
import os
import select
import stat
import sys
import threading
import traceback
from contextlib import suppress
from typing import Any, TextIO, cast

import msgspec

# structlog would load rich for tracebacks that we never use. That costs each process 7 MiB, and a restart 70 ms.
_modules: dict[str, Any] = sys.modules
_rich = _modules.setdefault("rich", None)
import structlog  # noqa: E402
from structlog.typing import EventDict, Processor, WrappedLogger  # noqa: E402

if _rich is None:
    del _modules["rich"]

_PATIENCE_MS = 1000  # For a reader of stderr that has stopped reading, or a disk that hangs.


class _Stderr:
    """Drops what it cannot write. A log line must never end, hold up or cut short the work that it tells of."""

    def __init__(self) -> None:
        self._failed = self._mid_line = self._hangs = False
        self._writer: threading.Thread | None = None

    def write(self, text: str) -> None:
        with suppress(OSError):
            if _can_block() or sys.is_finalizing():
                self._write(text)
            else:
                self._write_aside(text)

    def _write_aside(self, text: str) -> None:
        """A file always polls as ready, even on a disk that hangs."""
        if last := self._writer:
            last.join(0 if self._hangs else _PATIENCE_MS / 1000)
            self._hangs = last.is_alive()
        if self._hangs:
            return
        try:
            (writer := threading.Thread(target=self._write, args=(text,), daemon=True)).start()
        except RuntimeError:  # No thread can be had.
            self._write(text)
        else:
            self._writer = writer
            writer.join(_PATIENCE_MS / 1000)

    def _write(self, text: str) -> None:
        rest = b"\n" * (self._failed and self._mid_line) + text.encode(errors="backslashreplace")
        room = select.poll()
        room.register(2, select.POLLOUT)
        with suppress(OSError):
            while rest and room.poll(0 if self._failed else _PATIENCE_MS):
                written = os.write(2, rest[: select.PIPE_BUF] if _can_block() else rest)
                self._mid_line, rest = not rest[:written].endswith(b"\n"), rest[written:]
        self._failed = bool(rest)

    def flush(self) -> None:
        """Nothing is buffered."""


def _can_block() -> bool:
    """A pipe, socket or terminal holds up a write that is larger than its room."""
    return not stat.S_ISREG(os.fstat(2).st_mode)


def setup(process_name: str) -> None:
    """Call once in each process. It also routes libraries' logs, asyncio's among them, through the same format."""

    def name_process(_: WrappedLogger, __: str, event: EventDict) -> EventDict:
        return {"process": process_name, **event}

    level = logging.getLevelNamesMapping().get(os.environ.get("ROLLCALL_LOG_LEVEL", "").upper(), logging.INFO)
    processors: list[Processor] = [
        structlog.processors.add_log_level,
        structlog.processors.TimeStamper(fmt="iso"),
        structlog.processors.format_exc_info,
        name_process,
    ]
    renderer: Processor = structlog.processors.JSONRenderer(serializer=_to_json)
    if sys.stderr.isatty():
        plain = structlog.dev.plain_traceback
        renderer = structlog.dev.ConsoleRenderer(exception_formatter=plain, repr_native_str=True)
    stderr = cast(TextIO, _Stderr())
    structlog.configure(
        processors=[*processors, renderer],
        wrapper_class=structlog.make_filtering_bound_logger(level),
        logger_factory=structlog.WriteLoggerFactory(stderr),
    )
    handler = logging.StreamHandler(stderr)
    handler.setFormatter(structlog.stdlib.ProcessorFormatter(renderer, foreign_pre_chain=processors))
    handler.addFilter(_worth_logging)
    logging.basicConfig(handlers=[handler], level=max(level, logging.WARNING), force=True)


def _worth_logging(record: logging.LogRecord) -> bool:
    """uvloop logs a traceback whenever a TLS peer hangs up before our last bytes to it, and when a handshake fails
    after its dial was given up. Both are routine."""
    error = record.exc_info[1] if record.exc_info else None
    if isinstance(error, OSError) and str(record.msg).startswith("Future exception was never retrieved"):
        frames = traceback.walk_tb(error.__traceback__)
        return not any(frame.f_code.co_name.endswith("_on_handshake_complete") for frame, _ in frames)
    hung_up = isinstance(error, RuntimeError) and str(error).endswith("the handler is closed")
    return not (hung_up and str(record.msg).startswith("Fatal error on SSL protocol"))


def _to_json(event: EventDict, **_: Any) -> str:
    return msgspec.json.encode(event, enc_hook=str).decode()
