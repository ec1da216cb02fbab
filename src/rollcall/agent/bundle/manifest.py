"""What a bundle knows of the cluster and its hosts."""

from collections.abc import Iterable
from pathlib import Path
from typing import Any, Literal

import msgspec

from rollcall.agent.machines import settings
from rollcall.model.errors import BadInput

Table = dict[str, Any]


class Template(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A [machine] table, less `kind` and `rack`, for each kind of host and for hosts that differ from their kind.

    A host for which it gives no sources proposes its own."""

    format: Literal[1] = 1
    hypervisor: Table = {}
    switch: Table = {}
    storage: Table = {}
    hosts: dict[str, Table] = {}

    @classmethod
    def load(cls, path: Path) -> "Template":
        try:
            return msgspec.toml.decode(path.read_text("utf-8-sig"), type=cls)
        except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
            raise BadInput(f"cannot use {path}: {error}") from error


class Manifest(msgspec.Struct, frozen=True, tag="bundle/1"):
    token: str
    hosts: dict[str, tuple[str, str]]  # Name -> kind and rack.
    template: Template
    options: list[str]  # Of `enroll bundle`, to make one like this for another host.

    def proposes(self, host: str) -> bool:
        """Returns whether the template leaves its sources to the host."""
        return "sources" not in self._given(host)

    def _given(self, host: str) -> Table:
        kind, _ = self.hosts[host]
        if kind not in ("hypervisor", "switch", "storage"):
            raise BadInput(f"the kind of {host!r} must be hypervisor, switch or storage, not {kind!r}")
        given: Table = getattr(self.template, kind) | self.template.hosts.get(host, {})
        return given

    def machine(self, host: str, proposed: Table | None = None) -> Table:
        """Returns the host's [machine] table, checked. The template overrules what the host has `proposed`."""
        (kind, rack), shared = self.hosts[host], self._given(host)
        if shared.keys() & {"kind", "rack"}:
            raise BadInput("the template may not set `kind` or `rack`, which come from the roster")
        table: Table = {"kind": kind, "rack": rack, **(proposed or {}), **_fill(shared, host)}
        try:
            msgspec.convert(table, settings.Machine)
        except msgspec.ValidationError as error:
            raise BadInput(
                f"cannot use the template for {host!r}: {error}", next_step="See docs/machines.md."
            ) from error
        return table

    def needs_libvirt(self, hosts: Iterable[str]) -> bool:
        """It checks the table of each."""
        likely = {host: "libvirt" if self.hosts[host][0] == "hypervisor" else "daemons" for host in hosts}
        tables = [self.machine(host, {"sources": [{"type": type}]}) for host, type in likely.items()]
        return any(source["type"] == "libvirt" for table in tables for source in table["sources"])


def _fill(value: Any, host: str) -> Any:
    if isinstance(value, dict):
        return {key: _fill(each, host) for key, each in value.items()}
    if isinstance(value, list):
        return [_fill(each, host) for each in value]
    return value.replace("{host}", host) if isinstance(value, str) else value
