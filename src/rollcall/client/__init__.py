"""Typed clients that fail over by themselves: `Client`, and `rollcall.client.aio.AsyncClient`."""

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from rollcall.client.blocking import Client
else:

    def __getattr__(name: str) -> type:
        """An agent enrols through this package, and its bundle has no HTTP library."""
        if name != "Client":
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        from rollcall.client.blocking import Client

        return Client


__all__ = ["Client"]
