"""Has the agents read their machines whole before a repair's export.

Between roll calls an agent keeps what is slow to read: a large pool's images, the firewall's rules, routers' NAT. A
repair would write those into the database, and `verify` would compare it with the same.
"""

import csv
from collections.abc import Callable
from pathlib import Path

from rollcall.client import Client
from rollcall.client.rebuild import wait_settled
from rollcall.model.machine import REREADING
from rollcall.model.requests import RollCall
from rollcall.model.views import Status


class Rereading:
    def __init__(self, client: Client, say: Callable[[str], None]) -> None:
        self._client, self._say = client, say
        self._called = 0
        self._unheld: set[str] = set()  # The hosts whose daemons ran at that call.
        self._named: set[str] = set()

    def wait(self) -> None:
        """Calls the roll, unless its last call will do, and waits for all readings since then."""
        if not self._called:
            status = self._client.status()
            if status.phase == "empty" or status.backup_missing:  # No call is answered yet, and the export says why.
                return
            self._unheld = self._with_free_daemons()
            self._called = self._client.decide(RollCall(), "for the repair").index
        wait_settled(self._client, on_status=self._name_slow_hosts, answered=self._called)

    def covers(self, export: Path) -> bool:
        """Returns False if a host was held after the call, or came back too late to have read everything again."""
        if self._unheld and self._unheld - self._with_free_daemons():
            self._called = 0
            return False
        with (export / "hosts.csv").open(newline="", encoding="utf-8") as file:
            return not any(row.get(REREADING) and row["state"] == "live" for row in csv.DictReader(file))

    def _with_free_daemons(self) -> set[str]:
        return {host.host for host in self._client.hosts() if host.status == "covered" and not host.fenced}

    def _name_slow_hosts(self, status: Status) -> None:
        if new := set(status.rereading) - self._named:
            self._named |= new
            self._say(f"Waiting for {', '.join(sorted(new))} to read everything again. A large pool takes minutes.")
