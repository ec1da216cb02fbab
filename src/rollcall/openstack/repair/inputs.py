"""What a repair reads besides the export. None of it waits for a host, so it can be read from the loss on."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

import msgspec

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.aside import aside, size_of, uncollected
from rollcall.backup.openstack.dump.databases import Databases
from rollcall.model.errors import BadInput
from rollcall.openstack.ovn import records
from rollcall.openstack.repair.neutron import ovn, unread
from rollcall.openstack.repair.neutron.addresses import Allocations
from rollcall.openstack.repair.neutron.ports import dumped_ports

TABLES = (*unread.FEATURES, *schema.TABLES, *records.TABLES)  # Of two for one table, the later one's columns are read.


class Inputs:
    """Serves one repair, and then its verification."""

    def __init__(self, dumps: list[Path], northbound: Path | None, stack: ExitStack) -> None:
        self._stack, self._versions = stack, {path: _version(path) for path in dumps}
        self._reading = stack.enter_context(aside(partial(Databases, dumps, TABLES), size_of(*dumps)))
        self._databases: Databases | None = None
        self.northbound: ovn.Copy | None = None
        if northbound:
            self.add_copy(northbound)

    def add_copy(self, northbound: Path) -> None:
        """Begins to read OVN's copy. This comes before `prepare`."""
        self._versions[northbound] = _version(northbound)
        self.northbound = self._stack.enter_context(ovn.reading(northbound))

    @uncollected()
    def prepare(self) -> Databases:
        """Waits for the files, and builds the largest indexes of them."""
        if not self._databases:
            databases = self._reading()
            recording = aside(partial(ovn.recorded, databases), databases.size if self.northbound else 0)
            with refusing_bad_values(), recording as recorded:
                databases.ahead |= {build: build(databases) for build in (Allocations, dumped_ports)}
                if self.northbound:
                    self.northbound.read()
                    databases.ahead[ovn.recorded] = recorded()
            self._databases = databases
        return self._databases

    def hand_over(self) -> Databases:
        """Returns the dumps, and keeps nothing of them."""
        databases, self._databases = self.prepare(), None
        return databases

    def have_changed(self) -> bool:
        """Returns whether a file has been written or replaced since its reading began."""
        return any(_version(path) != version for path, version in self._versions.items())


def _version(path: Path) -> tuple[int, ...]:
    if not path.is_file():
        return ()
    about = path.stat()
    return about.st_ino, about.st_size, about.st_mtime_ns


@contextmanager
def refusing_bad_values() -> Iterator[None]:
    try:
        yield
    except (ValueError, msgspec.DecodeError) as error:
        raise BadInput(f"the export or the dump holds a value that its column cannot have: {error}") from error


@contextmanager
def reading(dumps: list[Path], northbound: Path | None) -> Iterator[Inputs]:
    """Begins to read the dumps and any copy of OVN's northbound database, side by side."""
    with ExitStack() as stack:
        yield Inputs(dumps, northbound, stack)
