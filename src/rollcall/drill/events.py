"""The lines of an estate's events.jsonl, checked and typed."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Annotated, Any, Literal, get_args

import msgspec
from msgspec import Meta

from rollcall.model.errors import BadInput
from rollcall.model.machine import Change, Why
from rollcall.model.tables import COLUMNS, Row, Tables, make_row

Seconds = Annotated[float, Meta(ge=0, le=1e6)]
Disk = Literal["keep", "empty", "old", "snapshot"]
AgentFaultName = Literal[
    "cut", "heal", "slow", "blind", "unblind", "kill_agent", "start_agent", "pause_agent", "zombie"
]
Admitting = Literal["add_replica", "add_spare_replica", "replace_replica"]
ReplicaFaultName = Literal[
    "kill_replica",
    "start_replica",
    "pause_replica",
    "cut_replica",
    "stall_replica",
    "kill_gateway",
    "pause_gateway",
    "snapshot_replica",
    Admitting,
]
Which = int | Literal["leader", "follower", "all"] | None
MOST_REPLICAS = 10  # With those that a drill adds.
_UNNAMED = ("start_replica", "add_replica", "add_spare_replica", "snapshot_replica")
_READS = ({"vm"}, {"port"}, {"volume"}, {"scope"}, {"subnet", "ip"})
_TIMED = ("slow", "pause_agent", "zombie", "pause_replica", "cut_replica", "stall_replica", "pause_gateway")


class HostChange(msgspec.Struct, frozen=True, tag=True):
    line: int  # From 0.
    at: float
    host: str
    change: Change


class AgentFault(msgspec.Struct, frozen=True, tag=True):
    line: int
    at: float
    fault: AgentFaultName | Literal["resume_agent"]  # A pause is played as two faults.
    hosts: list[str]  # Only those that have an agent.
    seconds: float = 0
    disk: Disk = "keep"


class ReplicaFault(msgspec.Struct, frozen=True):
    line: int
    at: float
    fault: ReplicaFaultName
    replica: Which
    seconds: float = 0
    disk: Disk = "keep"


class Request(msgspec.Struct, frozen=True):
    at: float
    id: Any
    read: dict[str, str] | None
    provision: dict[str, Any] | None
    via: int | None = None


class Operator(msgspec.Struct, frozen=True):
    at: float
    arguments: list[str]
    awaited: bool = False  # Later events wait for its end.


class Wait(msgspec.Struct, frozen=True):
    """Later events are put off, all alike, until the rebuild has been settled for `seconds`."""

    at: float
    seconds: float


HostEvent = HostChange | AgentFault


class Script(msgspec.Struct):
    """An estate's events, split by who plays them. Each list is in order of time."""

    on_hosts: list[HostEvent] = []
    on_store: list[ReplicaFault | Operator] = []
    requests: list[Request] = []
    wait: Wait | None = None

    @property
    def agent_faults(self) -> list[AgentFault]:
        return [event for event in self.on_hosts if isinstance(event, AgentFault)]

    @property
    def replica_faults(self) -> list[ReplicaFault]:
        return [event for event in self.on_store if isinstance(event, ReplicaFault)]

    @property
    def seconds(self) -> float:
        return max(
            (event.at for events in (self.on_hosts, self.on_store, self.requests) for event in events[-1:]), default=0
        )

    @property
    def newcomers(self) -> int:
        return sum(event.fault in get_args(Admitting) for event in self.replica_faults)

    def has(self, fault: ReplicaFaultName) -> bool:
        return any(event.fault == fault for event in self.replica_faults)


_Rows = dict[str, list[dict[str, str | int | bool | None]]]


class _Line(msgspec.Struct):
    at: Seconds
    number: int = 0
    host: str | None = None
    remove: _Rows | None = None
    add: _Rows | None = None
    why: Why | None = None
    migration: str | int | None = None
    destination: str | None = None
    fault: AgentFaultName | ReplicaFaultName | None = None
    hosts: list[str] | None = None
    rack: str | None = None
    replica: Which = None
    seconds: Seconds | None = None
    disk: Disk = "keep"
    id: Any = None
    read: dict[str, str] | None = None
    provision: dict[str, Any] | None = None
    via: int | None = None
    operator: list[str | int] | None = None
    awaited: bool = False
    wait: Literal["settled"] | None = None


def parse(lines: Iterable[bytes], hosts: Sequence[Row], replicas: int | None) -> Script:
    """`hosts` are the rows of live/hosts.csv. With `replicas`, a fault must name a replica that exists."""
    script, decoder = Script(), msgspec.json.Decoder(_Line)
    racks = {row[0]: row[2] for row in hosts}
    for number, text in enumerate(lines):
        try:
            if text.strip():
                _add(script, msgspec.structs.replace(decoder.decode(text), number=number), racks, replicas)
        except (msgspec.DecodeError, UnicodeDecodeError, BadInput) as error:
            raise BadInput(f"events.jsonl, line {number + 1}: {error}") from error
    script.on_hosts.sort(key=lambda event: event.at)
    script.on_store.sort(key=lambda event: event.at)
    script.requests.sort(key=lambda event: event.at)
    _check_members(script, replicas or 0)
    _check_wait(script)
    return script


def _check_wait(script: Script) -> None:
    if wait := script.wait:
        events: list[HostEvent | ReplicaFault | Operator] = [*script.on_hosts, *script.on_store]
        if any(0 < each.at < wait.at for each in events) or any(each.at < wait.at for each in script.requests):
            raise BadInput("events.jsonl: only changes, faults and commands at 0 may come before `wait`")


def _check_members(script: Script, replicas: int) -> None:
    if replicas + script.newcomers > MOST_REPLICAS:
        raise BadInput(f"events.jsonl: a drill has at most {MOST_REPLICAS} replicas, with those that it adds")
    if script.newcomers and script.has("cut_replica"):
        raise BadInput("events.jsonl: cut_replica cannot part replicas that were added")
    is_saved = False
    for event in script.replica_faults:
        is_saved |= event.fault == "snapshot_replica"
        if event.disk == "snapshot" and not is_saved:
            raise BadInput(f"events.jsonl, line {event.line + 1}: no snapshot_replica comes before it")


def _add(script: Script, line: _Line, racks: Mapping[str, str], replicas: int | None) -> None:
    if line.fault in _TIMED and line.seconds is None:
        raise BadInput(f"{line.fault} needs `seconds`")
    if line.disk == "snapshot" and (line.fault, line.replica) != ("start_replica", "all"):
        raise BadInput("only start_replica of `all` takes the disk `snapshot`")
    if line.fault in get_args(ReplicaFaultName):
        script.on_store.append(_replica_fault(line, replicas and replicas + script.newcomers))
    elif line.fault:
        script.on_hosts += _agent_faults(line, racks)
    elif line.operator is not None:
        script.on_store.append(Operator(line.at, [str(argument) for argument in line.operator], line.awaited))
    elif line.read is not None or line.provision is not None:
        script.requests.append(_request(line))
    elif line.wait:
        if script.wait or not line.at:
            raise BadInput("an estate may have one `wait`, later than 0")
        script.wait = Wait(line.at, line.seconds or 0)
    elif line.host:
        removed, added = _rows(line.remove, line.host), _rows(line.add, line.host)
        change = Change(removed, added, line.why or "", _text(line.migration), _text(line.destination))
        script.on_hosts.append(HostChange(line.number, line.at, line.host, change))
    else:
        raise BadInput("an event needs one of `host`, `fault`, `read`, `provision`, `operator` and `wait`")


def _replica_fault(line: _Line, replicas: int | None) -> ReplicaFault:
    if line.replica is None and line.fault not in _UNNAMED:
        raise BadInput(f"{line.fault} needs `replica`")
    if (line.fault, line.replica) == ("replace_replica", "all"):
        raise BadInput("replace_replica takes one replica")
    if isinstance(line.replica, int) and replicas and not 0 <= line.replica < replicas:
        raise BadInput(f"there is no replica {line.replica}: this drill has {replicas}, see --replicas")
    fault: Any = line.fault
    return ReplicaFault(line.number, line.at, fault, line.replica, line.seconds or 0, line.disk)


def _agent_faults(line: _Line, racks: Mapping[str, str]) -> list[AgentFault]:
    listed = line.hosts if line.host is None else [*(line.hosts or ()), line.host]
    if line.rack is None and (listed is None or (line.fault == "zombie" and not listed)):
        named = list(racks)
    else:
        named = [host for host in listed or () if host in racks]
        if line.rack is not None:
            named += [host for host, rack in racks.items() if rack == line.rack]
    name: Any = line.fault
    fault = AgentFault(line.number, line.at, name, list(dict.fromkeys(named)), line.seconds or 0, line.disk)
    if name == "pause_agent":
        return [fault, AgentFault(line.number, fault.at + fault.seconds, "resume_agent", fault.hosts)]
    return [fault]


def _request(line: _Line) -> Request:
    if line.id is None:
        raise BadInput("a request needs an `id`")
    if line.read is not None and set(line.read) not in _READS:
        raise BadInput("a read names a `vm`, a `port`, a `volume`, a `scope`, or a `subnet` and an `ip`")
    return Request(line.at, line.id, line.read, line.provision, line.via)


def _rows(named: _Rows | None, host: str) -> Tables:
    tables: Tables = {}
    for table, rows in (named or {}).items():
        if table not in COLUMNS:
            raise BadInput(f"there is no table {table!r}")
        for row in rows:
            fields = {column: _text(value) for column, value in row.items()}
            if table != "subnets":
                if fields.get("host", "") not in ("", host):
                    raise BadInput(f"a change on {host} names a row of {table} on {fields['host']}")
                fields["host"] = host
            tables.setdefault(table, []).append(make_row(table, fields))
    return tables


def _text(value: str | int | bool | None) -> str:
    if isinstance(value, bool):
        return "true" if value else "false"
    return "" if value is None else str(value)
