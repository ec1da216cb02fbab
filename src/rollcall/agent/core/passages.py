"""Tells, step by step, how VMs and ports of their own come and go. A difference of rows would hide a round trip."""

from msgspec.structs import replace

from rollcall.model.machine import Change
from rollcall.model.protocol.agent import Passage
from rollcall.model.tables import Tables, unpack_attributes
from rollcall.model.travellers import Traveller, travellers


def is_migration(change: Change) -> bool:
    """A departure by migration, or an arrival that is evidently one."""
    if change.why == "migrated":
        return True
    came = travellers(change.added)
    return bool(came and not change.removed and (change.migration or "migrating-in" in came.values()))


class Doorway:
    def __init__(self) -> None:
        self._here: dict[Traveller, str] = {}  # With their power.
        self._found: set[str] = set()  # VMs that have been here since the first scan, and may have come unseen.
        self._known = False  # A scan has shown the machine.
        self._aliases: list[str] = []
        self._overlaps = False  # A migration's destination has the VM before this host loses it.

    def prepare(self, whole: Tables | None) -> None:
        """Before a scan's changes."""
        for row in (whole or {}).get("hosts", ()):
            about = unpack_attributes(row[-1])
            self._aliases = about.get("aliases", "").split()
            self._overlaps = "overlap" in about.get("migrations", "").split()

    def follow(self, change: Change, version: int) -> list[Passage]:
        removed, added = travellers(change.removed), travellers(change.added)
        passages = []
        self._found.update(change.found)
        for thing in removed | added:
            before, after = self._here.pop(thing, removed.get(thing)), added.get(thing)
            if after is not None:
                self._here[thing] = after
            if before != after:
                passages.append(
                    Passage(
                        *thing,
                        before,
                        after,
                        change.why,
                        change.migration,
                        change.destination,
                        self._aliases,
                        change.serial,
                        version,
                    )
                )
        return list(map(self._marked, passages))

    def find(self, whole: Tables, version: int) -> list[Passage]:
        """What a whole scan shows beyond its changes. Nobody saw what the first one finds come."""
        if not any(whole.values()):
            return []  # It does not even show the host.
        before, now = self._here, travellers(whole)
        known, self._here, self._known = self._known, now, True
        if not known:
            self._found = {vm for table, vm in now.keys() - before.keys() if table == "vms"}
        return [
            self._marked(Passage(*thing, before.get(thing), now.get(thing), aliases=self._aliases, version=version))
            for thing in (before | now if known and before != now else ())
            if before.get(thing) != now.get(thing)
        ]

    def _marked(self, passage: Passage) -> Passage:
        if passage.table == "vms" and passage.id in self._found:
            passage = replace(passage, found=True)
            if passage.after is None:
                self._found.remove(passage.id)
        is_midway = (passage.before, passage.after, passage.why) == ("migrating-out", None, "") and not self._overlaps
        return replace(passage, midway=True) if is_midway else passage
