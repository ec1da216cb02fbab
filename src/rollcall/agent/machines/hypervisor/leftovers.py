"""The definitions that migrations have left behind. libvirtd forgets why a domain is off when it restarts."""

from pathlib import Path

from rollcall.common import disk

FOLDER = "leftovers-1"  # In the agent's state folder, with an empty file for each domain. The number is the format's.


class Leftovers:
    def __init__(self, state: Path) -> None:
        self._folder = state / FOLDER
        self._saved = {path.name for path in self._folder.glob("*")}
        self._known = set(self._saved)

    def __contains__(self, uuid: str) -> bool:
        return uuid in self._known

    def forget(self, uuid: str) -> None:
        """It was undefined, so a domain with this UUID is a new one. libvirt's event thread calls this."""
        self._known.discard(uuid)

    def keep(self, present: set[str]) -> None:
        """These are all the leftovers now."""
        self._known = set(present)
        if present != self._saved:
            disk.keep_names(self._folder, present)
            self._saved = present
