"""Whether an OVSDB server's copy is current. See journal/bugs/ovn-cut-off-follower.md.

A member of a cluster says that it is `connected` until an election of its own has failed, and a leader goes on leading
for as long. That is minutes at a large site, so the other members must bear it out.
"""

import contextlib
import os
import re
import socket
import time
from collections.abc import Iterator
from itertools import islice

import msgspec
import psutil

from rollcall.agent.machines import paths
from rollcall.agent.machines.network import ovsdb
from rollcall.agent.machines.network.monitor import Handler, Session, addresses_of
from rollcall.agent.machines.settings import Database
from rollcall.common.config import split_address
from rollcall.model.machine import Blind
from rollcall.model.northbound import Record

_HEARD_WITHIN_S = 3
_PATIENCE_S = 0.5  # For each other member.
_PEER = re.compile(r"^ +(\w+) \(\w+ at \w+:(\S+)\)( \(self\))?(?:.* last msg (\d+) ms ago)?", re.MULTILINE)
_ADVICE = "list every member in `database`, or for a cluster of one add `,cid:ID`"


class CurrentSession(Session):
    def __init__(self, server: Database, schema: str, timeout_s: float, on_update: Handler) -> None:
        self._server = server
        self._others: dict[str, Session] = {}
        super().__init__(server, schema, timeout_s, on_update)
        self._turns = [each for each in addresses_of(server) if each != self.address]  # Who failed last is last.
        self._control = ""

    def catch_up(self, deadline: float) -> None:
        """Returns once every update has been handled that the cluster had committed when it was called."""
        self.wait(deadline)
        own = _standing(self, deadline)
        if not own["connected"]:
            raise self.end("it is cut off from its cluster")
        if own["model"] == "standalone":
            self._check_active(deadline)
            return
        if own["model"] != "clustered":
            raise Blind(f"{self.address} is a {own['model']}, which cannot show that it is current; {_ADVICE}")
        if self._turns:
            self._match_majority(own, deadline)
        elif self.address.startswith("unix:"):
            self._check_contact(deadline)
        elif "cid:" not in self._server.database:
            raise Blind(f"{self.address} is in a cluster, and cannot show alone that it is current; {_ADVICE}")

    def close(self) -> None:
        super().close()
        for other in list(self._others.values()):
            other.close()

    def _check_active(self, deadline: float) -> None:
        """The backup of a pair calls itself standalone too, but refuses any change: here one of no row, aborted."""
        results = list[Record | None]()
        change = {"op": "delete", "table": "Connection", "where": [False]}
        self.ask("transact", [self.schema, change, {"op": "abort"}], results.extend)
        self.wait(deadline)
        if (results[0] or {}).get("error") == "not allowed":
            raise self.end("it is read-only, like a backup that may be behind; name the active server in `database`")

    def _match_majority(self, own: Record, deadline: float) -> None:
        wanted = (len(self._turns) + 1) // 2
        if len(indexes := list(islice(self._indexes(own["cid"]), wanted))) < wanted:
            raise Blind(f"{self.address} may be behind, since no majority of its cluster answers")
        limit = time.monotonic() + _PATIENCE_S
        while own["index"] < max(indexes):
            if time.monotonic() > limit:
                raise Blind(f"{self.address} is behind the rest of its cluster")
            time.sleep(0.01)
            own = _standing(self, deadline + _PATIENCE_S)

    def _indexes(self, cluster: str) -> Iterator[int]:
        for address in list(self._turns):
            with contextlib.suppress(Blind):
                if (found := _standing(self._other(address), time.monotonic() + _PATIENCE_S))["cid"] == cluster:
                    yield found["index"]
                    continue
            self._turns.sort(key=address.__eq__)

    def _check_contact(self, deadline: float) -> None:
        """A follower must be in touch with its leader, and a leader with a majority."""
        answers = list[str]()
        self._control = self._control or _control_socket(self.server_pid())
        (control := self._other(self._control)).ask("cluster/status", [self.schema], answers.append)
        control.wait(deadline)
        about = dict(re.findall(r"^(\w[\w ]*): (\w+)", answers[0], re.MULTILINE))
        peers = {name: (place, age) for name, place, is_self, age in _PEER.findall(answers[0]) if not is_self}
        wanted, beat_s = (len(peers) + 1) // 2, int(about.get("Election timer", 0)) / 3000
        if about.get("Leader") != "self":
            wanted, peers = 1, {name: peer for name, peer in peers.items() if name == about.get("Leader")}
        heard = sorted((int(age) / 1000, place) for place, age in peers.values() if age)
        if len(list(islice((each for each in heard if _is_in_touch(*each, beat_s)), wanted))) < wanted:
            raise Blind(f"{self.address} does not show that it is in touch with its cluster; mend that, or {_ADVICE}")

    def _other(self, address: str) -> Session:
        if address not in self._others or not self._others[address].is_open:
            server = msgspec.structs.replace(self._server, database=address)
            self._others[address] = Session(server, self.schema, _PATIENCE_S, lambda _: None)
        return self._others[address]


def _standing(session: Session, deadline: float) -> Record:
    found = list[Record]()
    query = ovsdb.select("Database", "connected", "model", "cid", "index", name=session.schema)
    session.select([query], found.extend, "_Server")
    session.wait(deadline)
    if not found or (found[0]["model"] == "clustered" and not isinstance(found[0]["index"], int)):
        raise session.end(f"it has no copy of {session.schema} yet")
    return found[0]


def _control_socket(pid: int) -> str:
    with contextlib.suppress(psutil.Error):
        for path in sorted({str(each.laddr) for each in psutil.Process(pid).net_connections("unix")}):
            if os.path.isabs(path) and path.endswith(".ctl"):
                return f"unix:{paths.seen_by(pid, path)}"
    raise Blind(f"process {pid} has no control socket to show that its database is current; {_ADVICE}")


def _is_in_touch(age_s: float, place: str, beat_s: float) -> bool:
    """Between two heartbeats that are far apart, only a new connection shows that the way is open."""
    if age_s <= _HEARD_WITHIN_S or age_s > beat_s + _HEARD_WITHIN_S:
        return age_s <= _HEARD_WITHIN_S
    with contextlib.suppress(OSError), socket.create_connection(split_address(place), _PATIENCE_S):
        return True
    return False
