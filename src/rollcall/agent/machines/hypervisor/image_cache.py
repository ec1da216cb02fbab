"""Keeps a released nova-compute from erasing the base images of other hosts' guests on shared storage.

nova keeps the images of VMs whose hosts have run its cache's task within a day, and others until they are a day old.
A host that is held or dark does neither. So its entry in `compute_nodes`, and each image, is dated a year ahead.
nova sets both back as it finds them in use, though an image may have users that it does not know. So the images are
dated anew for as long as an entry is still ahead. See journal/bugs/released-nova-erases-base-images.md.
"""

import contextlib
import sys
import threading
import time

from rollcall.agent.machines import programs
from rollcall.agent.machines.hypervisor import image_cache_keeper, nova
from rollcall.model.machine import ActionFailed

_WITHIN_S = 6
_RENEW_EVERY_S = 600  # nova erases no image that it has used in the last hour.


def protect(renews: bool = False) -> None:
    """Does so for each nova-compute here, or else by its usual settings. Raises `ActionFailed` if it cannot."""
    for view in nova.views():
        root = view.instances or nova.INSTANCES
        where = [
            view.pid,
            str(root),
            view.image_cache,
            "renew" if renews else "local" if view.is_local(root) else "shared",
        ]
        try:
            programs.run([sys.executable, "-IS", image_cache_keeper.__file__, *where], _WITHIN_S)
        except programs.ProgramFailed as error:
            raise ActionFailed(
                f"nova could erase base images in {root} that other hosts' guests use, so it stays held: {error}"
            ) from error


class Renewal:
    """Goes on with what a hold has begun on this host's storage, and changes nothing where none has."""

    def __init__(self) -> None:
        self._due = time.monotonic() + _RENEW_EVERY_S

    def tick(self) -> None:
        """Renews the dates if that is due, in a thread, so that a dead file server delays no scan."""
        if time.monotonic() >= self._due:
            self._due = time.monotonic() + _RENEW_EVERY_S
            threading.Thread(target=self._renew, daemon=True).start()

    def _renew(self) -> None:
        with contextlib.suppress(ActionFailed, OSError):  # The storage's other hosts do the same.
            protect(renews=True)
