"""What a replica says of its own machine, for `rollcall doctor` and the metrics."""

import os
import time

from rollcall.common.config import ServerConfig
from rollcall.model.views import MachineView


def look(config: ServerConfig) -> MachineView:
    from rollcall.common.net.pki import certificate_expiry  # Slow to import, and a restart is on the clock.

    disk = os.statvfs(config.data)
    expires_at = certificate_expiry(config.credentials)
    return MachineView(
        time=time.time(),
        disk_free_bytes=disk.f_bavail * disk.f_frsize,
        certificate_expires_at=expires_at,
        replica=config.replica,
        replicas=len(config.peers),
    )
