"""What a replica says of its own machine, for `rollcall doctor` and the metrics."""

import asyncio
import os
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor

from rollcall.common.config import ServerConfig
from rollcall.common.net.directory import Directory
from rollcall.model.views import MachineView


def watcher(config: ServerConfig, first_certificate: bytes) -> Callable[[], Awaitable[MachineView]]:
    """On a thread of its own, since either folder may hang."""
    thread = ThreadPoolExecutor(1)
    return lambda: asyncio.wrap_future(thread.submit(look, config, first_certificate))


def look(config: ServerConfig, first_certificate: bytes) -> MachineView:
    """A process keeps the certificate that it started with: the server's first, or after a restart the one on disk."""
    from rollcall.common.net import pki  # Slow to import, and a restart is on the clock.

    disk = os.statvfs(config.data)
    expires_at = min(pki.expiry(first_certificate), pki.certificate_expiry(config.credentials))
    return MachineView(
        time=time.time(),
        disk_free_bytes=disk.f_bavail * disk.f_frsize,
        certificate_expires_at=expires_at,
        authority_expires_at=pki.expiry((config.credentials / "ca.pem").read_bytes()),
        replica=config.replica,
        replicas=Directory(config.credentials).count(len(config.peers)),
        logs_aside=sorted(path.name for path in config.data.glob("log.aside-*")),
    )
