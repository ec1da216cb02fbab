"""Keeps a released nova-compute from erasing the base images of other hosts' guests on shared storage.

nova keeps the images of VMs whose hosts have run its cache's task within a day, and others until they are a day old.
A host that is held or dark does neither. So its entry in `compute_nodes`, and each image, is dated a year ahead.
nova sets both back as it finds them in use. See journal/bugs/released-nova-erases-base-images.md.
"""

import sys

from rollcall.agent.machines import programs
from rollcall.agent.machines.hypervisor import image_cache_keeper, nova
from rollcall.model.machine import ActionFailed

_WITHIN_S = 6


def protect() -> None:
    """Does so for each nova-compute here, or else by its usual settings. Raises `ActionFailed` if it cannot."""
    for view in nova.views():
        root = view.instances or nova.INSTANCES
        where = [view.pid, str(root), view.image_cache, "local" if view.is_local(root) else "shared"]
        try:
            programs.run([sys.executable, "-IS", image_cache_keeper.__file__, *where], _WITHIN_S)
        except programs.ProgramFailed as error:
            raise ActionFailed(
                f"nova could erase base images in {root} that other hosts' guests use, so it stays held: {error}"
            ) from error
