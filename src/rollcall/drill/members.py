"""The drill's changes of members, and its snapshots. It makes them with the operator's own commands."""

import os
from collections.abc import Sequence
from pathlib import Path

from rollcall.common.config import split_address
from rollcall.drill.janitor import Janitor
from rollcall.drill.waiting import DrillFailed, in_thread
from rollcall.replica.server.layout import Addresses, Site

_COMMAND_S, _WAITS = 180, 4


class Members:
    def __init__(self, janitor: Janitor, cluster: Site, newcomers: Sequence[Addresses], gateways: int) -> None:
        self._janitor, self._cluster, self._gateways = janitor, cluster, gateways
        self._newcomers = enumerate(newcomers, len(cluster.replicas))
        self._snapshot = janitor.folder / "store.snapshot"

    async def admit(self, *command: object) -> tuple[int, Path]:
        """Returns the newcomer's number and its config file."""
        number, addresses = next(self._newcomers)
        host, port = split_address(addresses.api)
        await self.wait()
        place = "--host", host, "--port", port, "--gateways", self._gateways, "--site", self._cluster.directory
        await self._run("replicas", *command, *place)
        return number, self._cluster.server_config(number)

    async def wait(self) -> None:
        """For a quorum too."""
        await self._run("replicas", "wait", "--timeout", 30, tries=_WAITS)

    async def save(self) -> None:
        await self.wait()
        self._snapshot.unlink(missing_ok=True)
        await self._run("snapshot", "save", self._snapshot)

    async def restore(self, config: Path) -> None:
        await self._run("snapshot", "restore", self._snapshot, "--config", config, "--accept-data-loss")

    async def _run(self, *words: object, tries: int = 1) -> None:
        arguments = list(map(str, words))
        environment = os.environ | {"ROLLCALL_CONFIG": str(self._cluster.client_config())}
        for _ in range(tries):
            code, _, err = await in_thread(
                lambda: self._janitor.run("rollcall", arguments, _COMMAND_S, env=environment)
            )
            if code == 0:
                return
        raise DrillFailed(f"`rollcall {' '.join(arguments[:2])}` failed ({code})", evidence=err.splitlines()[-5:])
