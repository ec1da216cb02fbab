"""`Service`'s methods as data, read from its annotations. So a new method crosses to the store with no more code."""

import inspect
from collections.abc import AsyncIterator
from functools import cache
from typing import Any, get_origin, get_type_hints

import msgspec
import structlog

from rollcall.model.errors import RollcallError
from rollcall.model.service import Service


class Method:
    def __init__(self, name: str) -> None:
        function = getattr(Service, name)
        hints, parameters = get_type_hints(function), list(inspect.signature(function).parameters.values())[1:]
        fields = [
            (each.name, hints[each.name], each.default)[: 3 - (each.default is each.empty)] for each in parameters
        ]
        self.answer = hints["return"]
        self.streams = get_origin(self.answer) is AsyncIterator
        self._named = [each.name for each in parameters if each.kind is each.KEYWORD_ONLY]
        self._in_order = [each.name for each in parameters if each.kind is not each.KEYWORD_ONLY]
        self._arguments = msgspec.defstruct(name, fields, kw_only=True)  # type: ignore[arg-type]
        self._decode = msgspec.msgpack.Decoder(self._arguments).decode

    def pack(self, *in_order: Any, **named: Any) -> bytes:
        named.update(zip(self._in_order, in_order, strict=False))
        return msgspec.msgpack.encode(self._arguments(**named))

    def unpack(self, packed: bytes) -> tuple[list[Any], dict[str, Any]]:
        given = self._decode(packed)
        return [getattr(given, name) for name in self._in_order], {name: getattr(given, name) for name in self._named}


method = cache(Method)


def presentable(error: Exception, request: str) -> RollcallError:
    """A bug goes to the log, and the caller learns only that there was one."""
    if isinstance(error, RollcallError):
        return error
    structlog.get_logger().error("request failed", path=request, exc_info=error)
    return RollcallError("The replica failed on this request. Its log has the cause.", code="internal")
