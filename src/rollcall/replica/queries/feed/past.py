"""A VM as it was at a recent log position. Every row tells where in the log it came, and where it ended."""

from bisect import bisect_left
from collections.abc import Iterable
from operator import attrgetter

from rollcall.model.feed import VmAddress, VmChange
from rollcall.model.rows import VmRow
from rollcall.replica.facts.backup import blanks
from rollcall.replica.facts.missing import Address, Disappearance, Turn
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.queries.lookups import Lookups
from rollcall.replica.rules.addresses import of_a_vm
from rollcall.replica.rules.conflicts.troubles import power_of
from rollcall.replica.rules.world import World

_LIVELIEST_FIRST = ("running", "migrating-out", "paused", "migrating-in", "", "stopped")


class Past:
    def __init__(self, world: World, since: int) -> None:
        self._world, self._rows, turns = world, Lookups(world), world.missing.turns
        self.turns = turns[bisect_left(turns, since, key=attrgetter("index")) :]
        self._by_vm: dict[str, list[Turn]] = {}
        for turn in self.turns:
            self._by_vm.setdefault(turn.vm, []).append(turn)

    def vm(self, vm: str, index: int, at: float) -> VmChange | None:
        """None if the feed had not yet told of it then, or had called it deleted before."""

        def stood(table: str, claim: Claim) -> bool:
            has_ended = claim.ending and claim.ending.log_index <= index
            return not has_ended and self._rows.provenance(table, claim).log_index <= index

        change = VmChange(index=index, at=at, vm=vm, state="present")
        if copies := [claim for claim in self._rows.find("vms", (vm,)) if stood("vms", claim)]:
            first = min(copies, key=lambda copy: (_LIVELIEST_FIRST.index(power_of(copy)), copy.row))
            change.hosts, change.power = sorted({copy.source.host for copy in copies}), power_of(first)
            return self._fill(change, first.row, of_a_vm.addresses(self._world, vm, index, stood))
        disappearance, ended = self._disappearance(vm, index)
        if not disappearance:
            return None

        change.state = "unknown" if ended != index else "deleted" if disappearance.since else "absent"
        change.left_at = disappearance.at
        return self._fill(change, disappearance.row, of_a_vm.left_with(self._world, disappearance))

    def _disappearance(self, vm: str, index: int) -> tuple[Disappearance | None, int]:
        """With where it ended, if it has."""
        notes = self._world.missing
        if not 0 < notes.seeded <= index:  # A disappearance that began with the backup did not exist yet.
            listed = sorted(self._world.backup.find("vms", (vm,)))
            otherwise = Disappearance(listed[-1]) if listed else None
        else:
            otherwise = None
        for turn in self._by_vm.get(vm, ()):
            if turn.disappearance and turn.disappearance.since <= index <= turn.index:
                return turn.disappearance, turn.index
        disappearance = notes.disappearances.get(vm)
        return disappearance if disappearance and disappearance.since <= index else otherwise, 0

    def _fill(self, change: VmChange, row: VmRow, addresses: Iterable[Address]) -> VmChange:
        row = VmRow._make(blanks.completed("vms", row, min(self._world.backup.find("vms", row[:1]), default=None)))
        change.project, change.name = row.project, row.name
        change.vcpus, change.ram_mb = int(row.vcpus or 0), int(row.ram_mb or 0)
        reported_first = {address[:3]: address[3] for address in sorted(addresses, reverse=True)}
        change.addresses = [
            VmAddress(subnet=subnet, ip=ip, port=port, from_backup=from_backup)
            for (subnet, ip, port), from_backup in reversed(reported_first.items())
        ]
        return change
