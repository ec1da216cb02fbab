"""Reading requests and writing answers: JSON in, JSON out, and every failure as a `Problem`."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar
from urllib.parse import parse_qsl

import msgspec
from aiohttp import web

from rollcall.model.errors import BadInput, Forbidden, QueueFull, Refused, Unavailable
from rollcall.model.requests import Decision
from rollcall.model.views import Problem
from rollcall.replica.api.methods import presentable

T = TypeVar("T")
Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]

BODY_TIMEOUT_S = 60
DECISION_BYTES = 8 << 20
LARGER_DECISIONS = {"roster": 16 << 20, "apply": 64 << 20, "keeprepair": 6 << 20}  # These cannot be split.
SHED_CODES = "overloaded", QueueFull.code
_STATUS_BY_CODE = {"too-large": 413, "wrong-content-type": 415} | dict.fromkeys(SHED_CODES, 429)
_STATUS_BY_KIND = {BadInput: 400, Forbidden: 403, Refused: 409, Unavailable: 503}
_encode = msgspec.json.Encoder().encode


class _Kind(msgspec.Struct):
    act: str


class _Outline(msgspec.Struct):
    what: _Kind


class Shed(Unavailable):
    """Turned down before it could have any effect. The store may use this code too, with the same promise."""

    code = "overloaded"


def answer(value: object, status: int = 200) -> web.Response:
    body = memoryview(value) if isinstance(value, msgspec.Raw) else _encode(value)
    return web.Response(body=bytes(body), status=status, headers={"Content-Type": "application/json"})


def failure(cause: Exception, path: str) -> web.Response:
    error = presentable(cause, path)
    by_kind = next((status for kind, status in _STATUS_BY_KIND.items() if isinstance(error, kind)), 500)
    failed = answer(Problem.of(error), _STATUS_BY_CODE.get(error.code, by_kind))
    if isinstance(error, Unavailable):
        failed.headers["Retry-After"] = str(math.ceil(error.retry_after_s))
    return failed


@web.middleware
async def problems(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except web.HTTPClientError as error:
        body = Problem(code=error.reason.lower().replace(" ", "-"), message=f"{error.reason}: see /openapi.json.")
        response = answer(body, error.status)
        if "Allow" in error.headers:
            response.headers["Allow"] = error.headers["Allow"]
        return response
    except web.HTTPException:
        raise
    except Exception as error:
        return failure(error, request.path)


def read_query(request: web.Request, kind: type[T]) -> T:
    try:  # aiohttp's own parsing would turn an id that is not UTF-8 into some other id.
        pairs = parse_qsl(request.rel_url.raw_query_string, keep_blank_values=True, errors="strict")
        if len(fields := dict(pairs)) != len(pairs):
            raise BadInput("a query parameter is repeated")
        return msgspec.convert(fields, kind, strict=False)
    except (msgspec.ValidationError, UnicodeError) as error:
        raise BadInput(f"bad query: {error}") from error


async def read_body(request: web.Request, kind: Any, max_bytes: int) -> Any:
    # A browser sends its certificate to us from any site, but sends these types only with our consent.
    wanted = "application/octet-stream" if kind is bytes else "application/json"
    if request.content_type != wanted:
        raise BadInput(f"the Content-Type must be {wanted}", code="wrong-content-type")
    data = await _read_at_most(request, max_bytes)
    try:
        if kind is Decision:
            _check_decision_size(data)
        return data if kind is bytes else msgspec.json.decode(data, type=kind)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise BadInput(f"bad body: {str(error)[:500]}") from error


def _check_decision_size(data: bytes) -> None:
    """It becomes one entry of the log, which holds up all behind it. This looks at its kind without decoding it."""
    if len(data) > DECISION_BYTES:
        act = msgspec.json.decode(data, type=_Outline).what.act
        if len(data) > (most := LARGER_DECISIONS.get(act, DECISION_BYTES)):
            message = f"this decision is over the limit of {most} bytes"
            raise BadInput(message, code="too-large", next_step="Split it into several.")


async def _read_at_most(request: web.Request, max_bytes: int) -> bytes:
    chunks: list[bytes] = []
    size = 0
    try:
        async with asyncio.timeout(BODY_TIMEOUT_S):
            while max(size, request.content_length or 0) <= max_bytes:
                if not (chunk := await request.content.readany()):
                    return b"".join(chunks)
                chunks.append(chunk)
                size += len(chunk)
    except (OSError, web.RequestPayloadError) as error:
        raise BadInput(f"the body broke off, or took over {BODY_TIMEOUT_S} s") from error
    raise BadInput(f"the body is over the limit of {max_bytes} bytes", code="too-large")
