"""How much of a hypervisor is free. A size that its agent cannot see, its own or a VM's, comes from the backup."""

from collections import defaultdict
from collections.abc import Mapping
from weakref import WeakKeyDictionary

import numpy as np

from rollcall.model import disabled
from rollcall.model.rows import HostRow, VmRow
from rollcall.model.tables import COLUMNS
from rollcall.replica.columns.column import view
from rollcall.replica.columns.hashing import BLANK
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts.backup import blanks
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet import pending
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.rows.reported import FORGOTTEN

SIZES = ("vcpus", "ram_mb")


class _Sizeless:
    def __init__(self) -> None:
        self.by_source, self._seen = defaultdict[int, list[int]](list), 0

    def follow(self, facts: Facts) -> None:
        claims, first = facts.claims, self._seen
        if first < (length := claims.length("vms")):
            cells = (claims.columns.hashes("vms", COLUMNS["vms"].index(size), slice(first, None)) for size in SIZES)
            rows = first + np.flatnonzero(np.any([each == np.uint64(BLANK) for each in cells], axis=0))
            rows = rows[view(claims.status["vms"])[rows] != FORGOTTEN]
            for source, row in zip(view(claims.source["vms"])[rows].tolist(), rows.tolist(), strict=True):
                self.by_source[source].append(row)
            self._seen = length


_sizeless = WeakKeyDictionary[Columns, _Sizeless]()


def capacity(facts: Facts, row: HostRow) -> list[str]:
    """Returns the host's vcpus and RAM, each empty if nothing gives it. A roster may, if the backup does not."""
    known = facts.state.map
    listed = known.backup_hosts.get(row.host), known.roster_hosts.get(row.host)
    given = blanks.supplied("hosts", row, listed[1]) | blanks.supplied("hosts", row, listed[0])
    return [given.get(size) or getattr(row, size) for size in SIZES]


def is_disabled(facts: Facts, host: str) -> bool:
    """Returns whether the cloud takes no new VM there. No machine knows that. A roster's word outranks the backup's."""
    rows = facts.state.map.roster_hosts.get(host), facts.state.map.backup_hosts.get(host)
    return disabled.is_disabled(next(filter(disabled.word, rows), None))


def sizeless(facts: Facts) -> Mapping[int, list[int]]:
    """Returns, by source, the numbers of the rows of VMs that lack a size. Some may have ended."""
    if (found := _sizeless.get(facts.claims.columns)) is None:
        found = _sizeless[facts.claims.columns] = _Sizeless()
    found.follow(facts)
    return found.by_source


def _used_by_the_backups_word(facts: Facts, source: Source) -> list[dict[str, str]]:
    rows = facts.claims.at("vms", numbers) if (numbers := sizeless(facts).get(source.id)) else ()
    current = (claim.row for claim in rows if not claim.ending)
    return [blanks.supplied("vms", vm, next(iter(facts.backup.find("vms", vm[:1])), None)) for vm in current]


def _used_by_lost_creates(facts: Facts, source: Source, own: str) -> list[dict[str, str]]:
    """Their VMs have yet to show, and no job holds their room."""
    told = (VmRow._make(each.row) for each in pending.creates(facts, "vms")) if source.pending else ()
    held = (each.request.vm for each in facts.reserved.hosts.get(source.host, ())) if source.pending else ()
    counted = {own, *held}
    lost = (
        vm for vm in told if vm.host == source.host and vm.vm not in counted and not facts.claims.find("vms", vm[:1])
    )
    return [{size: getattr(vm, size) for size in SIZES if getattr(vm, size)} for vm in lost]


def free(facts: Facts, source: Source, vm: str = "") -> tuple[int, int]:
    """Returns the host's free vcpus and RAM. What is promised counts as used, unless it is promised to `vm`."""
    row = facts.state.map.reported_hosts.get(source.id)
    if not row or row.kind != "hypervisor":
        return 0, 0
    _, *reported = facts.state.map.usage.get(source.id, (0, 0, 0))
    promised = [each.request for each in facts.reserved.hosts.get(source.host, ()) if each.request.vm != vm]
    listed = _used_by_the_backups_word(facts, source) + _used_by_lost_creates(facts, source, vm)
    vcpus, ram = (
        int(has or 0) - used - sum(int(each.get(size, 0)) for each in listed) - sum(getattr(r, size) for r in promised)
        for size, has, used in zip(SIZES, capacity(facts, row), reported, strict=True)
    )
    return vcpus, ram
