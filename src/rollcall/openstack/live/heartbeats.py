"""Whether a batch's daemons are at work. A heartbeat of nova-compute's goes through the conductor, so it shows both.

No clock of OpenStack's is read: a heartbeat is a change of the daemon's row.
"""

import time
import warnings
from collections.abc import Collection
from dataclasses import dataclass

import urllib3

from rollcall.model.errors import BadInput
from rollcall.model.handback import Attempt, Duties
from rollcall.openstack.live.databases import CINDERS_HOST, COMPUTE, LiveDatabases, among

_OUTAGE_S = 50.0  # A call to the conductor waits for a minute, so a shorter outage fails no task.
_LONGEST_INTERVAL_S = 120.0
# By service: the expression for a daemon's host, what changes at each heartbeat, and the table.
_ROWS = {
    "nova": ("host", "report_count", "services WHERE deleted = 0 AND"),
    "cinder": (CINDERS_HOST, "report_count", "services WHERE NOT deleted AND"),
    "neutron": ("host", "heartbeat_timestamp", "agents WHERE"),
}


@dataclass
class _Pulse:
    last: list[str]  # What its rows had.
    at: float | None = None  # When that changed.
    interval_s: float = _LONGEST_INTERVAL_S

    def beats(self, seen: list[str], now: float) -> bool:
        """Takes in what its rows have, and returns whether it has reported lately."""
        if seen != self.last:
            self.interval_s = self.interval_s if self.at is None else min(self.interval_s, now - self.at)
            self.last, self.at = seen, now
        return self.at is not None and now < self.at + self.interval_s + _OUTAGE_S


class Heartbeats:
    def __init__(self, databases: LiveDatabases, neutron: str) -> None:
        """`neutron` is its API's URL, or empty for those of keystone's catalog."""
        self._databases, self._urls = databases, [neutron] * bool(neutron)
        self._pulses: dict[str, tuple[int, dict[tuple[str, str], _Pulse]]] = {}  # By lane, with its attempt's number.
        self._uses_catalog = not neutron  # Or else its URLs may be out of reach from here.
        self._conductors, self._has_nova = set[tuple[str, ...]](), False
        # It sends no credential, and reads only the status.
        self._http = urllib3.PoolManager(cert_reqs="CERT_NONE", timeout=10, retries=urllib3.Retry(1, redirect=False))
        warnings.simplefilter("ignore", urllib3.exceptions.InsecureRequestWarning)

    def idle(self, duties: Duties, attempt: Attempt) -> list[str]:
        """Returns what has not reported since this attempt was first seen, or has fallen silent."""
        number, pulses = self._pulses.get(attempt.lane, (0, {}))
        _, pulses = self._pulses[attempt.lane] = attempt.number, pulses if number == attempt.number else {}
        names = duties.names(attempt)
        rows, now, found = self._read(set[str]().union(*names.values())), time.monotonic(), []
        for host, daemons in attempt.daemons.items():
            for daemon in daemons:
                seen = sorted(value for name in names[host] for value in rows.get((name, daemon), ()))
                pulse = pulses.setdefault((host, daemon), _Pulse(seen))
                if (seen or daemon == COMPUTE) and not pulse.beats(seen, now):
                    found.append(f"{daemon} on {host} has not reported to OpenStack")
        return found

    def _read(self, hosts: Collection[str]) -> dict[tuple[str, str], list[str]]:
        found: dict[tuple[str, str], list[str]] = {}
        for service, (host, beat, table) in _ROWS.items():
            columns = host, "`binary`", beat
            for name, daemon, value in self._databases.select(service, columns, f"{table} {among(host, hosts)}"):
                if value != "0":  # It has only registered.
                    found.setdefault((name, daemon), []).append(value)
        return found

    def note_conductors(self) -> None:
        """Notes their last heartbeats, which may be the backup's."""
        self._conductors = self._read_conductors()

    def _read_conductors(self) -> set[tuple[str, ...]]:
        source = "services WHERE deleted = 0 AND `binary` = 'nova-conductor'"
        return set(self._databases.select("nova", ["uuid", "report_count"], source))

    def without_nova(self) -> list[str]:
        """Returns why not, unless a conductor and placement have been up. nova-compute may end without those."""
        if not self._has_nova:
            if self._read_conductors() == self._conductors:
                return ["no nova-conductor has reported. Start the control plane"]
            urls = [url for _, url in self._endpoints("placement")] if self._uses_catalog else []
            if urls and not any(map(self._answers, urls)):
                return [f"placement does not answer at {' or '.join(urls)}. Start it, or add --neutron URL"]
        self._has_nova = True
        return []

    def without_neutron(self) -> list[str]:
        """Returns why not, unless its API answers. nova puts off the destruction of a guest while it does not."""
        self._urls = self._urls or self._catalog()
        if url := next(filter(self._answers, self._urls), None):
            self._urls = sorted(self._urls, key=url.__ne__)
            return []
        return [f"neutron does not answer at {' or '.join(self._urls)}. Start the control plane, or add --neutron URL"]

    def _answers(self, url: str) -> bool:
        try:
            return self._http.request("GET", url, redirect=False).status < 500
        except urllib3.exceptions.HTTPError:
            return False

    def _endpoints(self, kind: str) -> list[tuple[str, ...]]:
        source = f"endpoint e JOIN service s ON s.id = e.service_id WHERE s.type = '{kind}' AND e.enabled"
        return self._databases.select("keystone", ["e.region_id", "e.url"], source)

    def _catalog(self) -> list[str]:
        rows = self._endpoints("network")
        if len({region for region, _ in rows}) != 1:
            raise BadInput("keystone's catalog does not say which neutron is this cloud's. Add --neutron URL")
        return sorted({url for _, url in rows})
