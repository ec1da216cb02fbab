"""Keeps neutron's API workers from setting every port's status anew as they start. See journal/parking-neutron.md.

A worker handles the rows of OVN's that its hash ring gives it, and takes its first read for a stream of new ports.
So we fill the ring with decoys, which get nearly all. neutron drops a member that has sent no heartbeat for a minute or
two. So they need no undoing: if this command dies, neutron goes on as if they had never been there.

Workers that have read OVN behind a gate need no parking. They are invited in, and only their statuses are put right.
"""

import math
import secrets
import threading
import time
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field

from rollcall.backup.openstack.schema import DECOYS_HOST
from rollcall.database.applied import Stamp
from rollcall.database.mysql import sql
from rollcall.model.errors import RollcallError
from rollcall.model.views import PortStates
from rollcall.openstack.live import invitation
from rollcall.openstack.live.databases import LiveDatabases
from rollcall.openstack.live.invitation import DECOYS, OURS
from rollcall.openstack.live.statuses import Statuses

FEWEST_PORTS = 2_000  # With fewer, the sweep takes less time than neutron's cache of the ring would.
PORTS_PER_DECOY = 100  # Each worker still sweeps about so many.
CACHE_S = 62.0  # A worker reads the ring again once its copy is a minute old.
PULSE_S = 1.0
PASS_S = 30.0  # Between two comparisons of the statuses. neutron and OVN's agent take less to follow a change.
_RENEWAL_S = 10.0
_LONGEST_S = 1800.0  # From the first worker's start. One whose host lacks a worker reads the ring anew for each row.
_MOST_PASSES = 20
_WORKER = "CONCAT(node_uuid, created_at)"
_IS_ALIVE = "updated_at > UTC_TIMESTAMP() - INTERVAL 60 SECOND"


@dataclass
class Start:
    """What has been seen of neutron's start."""

    entered: dict[str, float] = field(default_factory=dict)  # When each worker was first seen in the ring.
    answered: float | None = None

    def has_ended(self, workers: list[str], answers: bool, now: float) -> bool:
        """Takes in a look, and returns whether every worker has probably read the northbound database.

        The first answer shows how long both databases take. A later worker gets most of that: ports come first."""
        self.entered = dict.fromkeys(workers, now) | self.entered
        first, last = min(self.entered.values(), default=now), max(self.entered.values(), default=now)
        if answers and self.answered is None:
            self.answered = now
        has_read = self.answered is not None and now >= last + (self.answered - first) * 0.75
        return has_read or now > first + _LONGEST_S


class Parking:
    def __init__(self, databases: LiveDatabases, answers: Callable[[], bool]) -> None:
        """`answers` returns whether neutron's API does, and may be slow."""
        self._databases, self._answers = databases, answers
        self._is_deaf, self._is_parked, self._stop = False, False, threading.Event()
        self._is_inviting, self._is_ending = threading.Event(), threading.Event()

    def why(self) -> list[str]:
        """Returns why a neutron that runs would miss a new port. One that is held may be waiting for other hosts."""
        is_deaf = self._is_deaf and (not self._is_parked or bool(self._workers())) and not self._all_came_early()
        return ["neutron follows OVN only a minute after its workers have started"] * is_deaf

    def invite(self) -> None:
        """Has every gate open, from now until the end of `attending`."""
        self._is_inviting.set()

    def _workers(self) -> list[str]:
        return self._among(f"ovn_hash_ring WHERE NOT {OURS} AND {_IS_ALIVE}")

    def _early_workers(self) -> set[str]:
        return set(self._among(invitation.TWINS)).intersection(self._workers())

    def _all_came_early(self) -> bool:
        return bool(early := self._early_workers()) and early.issuperset(self._workers())

    def _among(self, rows: str) -> list[str]:
        return [worker for (worker,) in self._databases.select("neutron", [_WORKER], rows)]

    @contextmanager
    def attending(
        self,
        read_ovn: Callable[[], PortStates],
        say: Callable[[str], None],
        require_stamps: Callable[[], None],
        advise: Callable[[str], None],
    ) -> Iterator[Callable[[], None]]:
        """Parks a large cloud's neutron, unless it is in use. In another thread it then unparks, and corrects statuses.

        Yields a function that waits for all that. A later run does whatever this one leaves undone.
        `require_stamps` raises unless the database is the release's own. `advise` is as for `Statuses`."""
        decoys, statuses = self._decoys_needed(), Statuses(self._databases, read_ovn, advise)
        with ThreadPoolExecutor(3) as pool:
            try:
                self._is_deaf = bool(decoys)
                if decoys and not self._is_in_use() and not self._early_workers():
                    self._park(decoys)
                    self._is_parked = True
                pool.submit(self._keep_inviting, require_stamps)
                attended = pool.submit(self._attend, pool, statuses, say)

                def finish() -> None:
                    self._is_ending.set()
                    if not attended.done() and (decoys or self._has_early_workers()):
                        say("Comparing ports' statuses with OVN's, until two minutes after neutron's start.")
                    attended.result()

                yield finish
            finally:
                self._stop.set()
                self._is_ending.set()
                with suppress(RollcallError):
                    self.unpark()

    def unpark(self) -> None:
        self._change(f"DELETE FROM ovn_hash_ring WHERE {DECOYS};")

    def stamp(self) -> list[Stamp]:
        """Leaves a new stamp in neutron's database. The repair's would also be in a fresh copy of the repaired dump."""
        self._change(invitation.stamping(name := secrets.token_hex(16)))
        return [Stamp(each, name, table=invitation.RING, column="node_uuid") for each in self._databases.of("neutron")]

    def remove_stamps(self, stamps: Collection[Stamp]) -> None:
        """Removes these stamps of a release, and those of any earlier one."""
        self._change(invitation.unstamping([each.name for each in stamps]))

    def clear(self) -> None:
        """Removes every row of ours, also those of a command that was killed."""
        self._change(f"DELETE FROM ovn_hash_ring WHERE {OURS};")

    def _keep_inviting(self, require_stamps: Callable[[], None]) -> None:
        renewed = -math.inf
        while not self._stop.wait(PULSE_S / 10):
            if self._is_inviting.is_set() and time.monotonic() > renewed + _RENEWAL_S:
                renewed = time.monotonic()
                with suppress(RollcallError):
                    require_stamps()
                    self._change(invitation.INVITE)
        with suppress(RollcallError):
            self._change(invitation.WITHDRAW)

    def _has_early_workers(self) -> bool:
        with suppress(RollcallError):
            return bool(self._early_workers())
        return False

    def _decoys_needed(self) -> int:
        """Returns none unless the cloud is large, and uses OVN."""
        ports = int(self._databases.numbers("neutron", "SELECT COUNT(*) FROM ports").sum())
        bound = "ml2_port_binding_levels WHERE driver = 'ovn' LIMIT 1"
        is_needed = ports >= FEWEST_PORTS and self._databases.select("neutron", ["driver"], bound)
        return ports // PORTS_PER_DECOY if is_needed else 0

    def _is_in_use(self) -> bool:
        """Returns whether the scheduler has a hypervisor, where a build would wait for its port in vain."""
        serving = "`binary` = 'nova-compute' AND NOT disabled AND last_seen_up > UTC_TIMESTAMP() - INTERVAL 60 SECOND"
        return bool(self._databases.select("nova", ["host"], f"services WHERE deleted = 0 AND {serving} LIMIT 1"))

    def _park(self, decoys: int) -> None:
        rest = f"'mechanism_driver', {sql.literal(DECOYS_HOST)}, UTC_TIMESTAMP(), UTC_TIMESTAMP()"
        rows = ", ".join(f"('decoy {number}.', {rest})" for number in range(decoys))
        self._change(f"{invitation.ENTER} {rows};")

    def _attend(self, pool: ThreadPoolExecutor, statuses: Statuses, say: Callable[[str], None]) -> None:
        while not (self._is_deaf or self._has_early_workers()):  # A small cloud's neutron sets the statuses itself.
            if self._is_ending.is_set():
                with suppress(RollcallError):  # Any twins are of workers that have ended since.
                    self._change(f"DELETE FROM {invitation.TWINS} AND NOT {_IS_ALIVE};")
                return
            self._is_ending.wait(_RENEWAL_S)
        if self._is_parked:
            self._keep_parked(pool)
            self._is_parked = False
        while not self._stop.is_set():
            with suppress(RollcallError):  # The hand-back's other calls say why the server does not answer.
                self.unpark()
                break
            self._stop.wait(PULSE_S)
        if not self._stop.wait(CACHE_S):  # Also if it did not park: an earlier run may have, until a moment ago.
            self._is_deaf = False
            if self._settle(statuses, say):
                return
        say(
            "Ports' statuses are not checked against OVN. The next hand-back does it, and so does a restart of neutron."
        )

    def _keep_parked(self, pool: ThreadPoolExecutor) -> None:
        start, renewed, probe = Start(), time.monotonic(), Future[bool]()
        probe.set_result(False)
        while not self._stop.wait(PULSE_S):
            answers = False
            if probe.done():
                answers, probe = not probe.exception() and probe.result(), pool.submit(self._answers)
            with suppress(RollcallError):
                if (now := time.monotonic()) > renewed + _RENEWAL_S:
                    self._renew()
                    renewed = now
                if start.has_ended(self._workers(), answers, now) or self._early_workers():
                    return

    def _renew(self) -> None:
        """Zed's workers, whose ids have hyphens, send a heartbeat only for a row. Without one they cache no ring."""
        zeds = f"node_uuid LIKE '%-%' AND {_IS_ALIVE}"
        self._change(f"UPDATE ovn_hash_ring SET updated_at = UTC_TIMESTAMP() WHERE {DECOYS} OR {zeds};")

    def _settle(self, statuses: Statuses, say: Callable[[str], None]) -> bool:
        """Returns whether it got to the end. The first pass may see OVN as it was before neutron heard it again."""
        passes, corrected = 0, 0
        for _ in range(_MOST_PASSES):
            try:
                corrected += (found := statuses.correct())
                passes += 1
                if passes > 2 and not found:
                    self._change(f"DELETE FROM {invitation.TWINS};")
                    say(f"Ports whose status neutron had missed, and that now have OVN's: {corrected:,}.")
                    return True
            except RollcallError as error:
                say(f"Ports' statuses cannot be checked yet: {error.message}")
            if self._stop.wait(PASS_S):
                break
        return False

    def _change(self, statement: str) -> None:
        for name in map(sql.name, self._databases.of("neutron")):
            self._databases.server.execute([*sql.SESSION, f"USE {name};\n", statement], "changing neutron's hash ring")
