"""What nova-compute and cinder-volume would do to live guests, by their records as they are now.

Each check selects what one of their tasks selects, however seldom that runs and whether or not it is enabled.
"""

import json
from collections.abc import Callable, Iterator, Mapping
from functools import cache
from typing import NamedTuple

from rollcall.client import Client
from rollcall.model.handback import Duties, Guests, Proposal
from rollcall.model.requests import Ref
from rollcall.model.views import Reading
from rollcall.openstack.live import requests
from rollcall.openstack.live.databases import CINDERS_HOST, COMPUTE, VOLUME, LiveDatabases, among

_ALIVE = ("running", "paused")
_BY_STATE = {"stopped": "power off", "soft-delete": "reclaim", "shelved": "offload"}  # Of a guest that is alive.
_OF_STARTS = {"powering-on"}  # These tasks leave a guest that is alive as it is, and `_OF_STOPS` any other.
_OF_STOPS = {"powering-off"}
_SET_ASIDE = "error"  # nova leaves such a VM alone, so a repair gives this to one whose host is in doubt.
_REQUEST_S = 30.0  # For so long after a request has ended, the machine's report may trail the record.


class _Record(NamedTuple):
    vm: str
    host: str
    state: str
    task: str
    deleted: str  # 1 or 0.
    cleaned: str  # Likewise.


class _Threat(NamedTuple):
    host: str
    vm: str
    words: str
    counts: Callable[[Reading], object] | None = None  # Unless it is certain, what the store must say of the VM.


def find(databases: LiveDatabases, duties: Duties, batch: Proposal, store: Client) -> tuple[dict[str, str], set[str]]:
    """Returns by host the first harm that its daemons would do, and the hosts on which nova has or may find a VM."""
    names = duties.names(batch)
    computes, storers = (
        {name: host for host in sorted(names) if daemon in batch.daemons[host] for name in names[host]}
        for daemon in (COMPUTE, VOLUME)
    )
    harms = dict(_of_cinder(databases, storers, duties.oldest_request_s)) if storers else {}
    if not computes:
        return harms, set()
    reported = store.guests(batch.lane)
    # An agent of another role may be the one that has found the daemon.
    guests = {
        host: {vm: power for name in names[host] for vm, power in reported.get(name, {}).items()}
        for host in set(computes.values())
    }
    records = _read(databases, computes, guests)
    suspects = [*_of_records(records, computes, guests), *_of_migrations(databases, computes, guests)]
    vms = {each.vm for each in suspects}
    servers = requests.read_servers(databases, vms, _REQUEST_S, duties.oldest_request_s) if vms else {}
    read = cache(lambda vm: store.read(Ref(kind="vm", id=vm)))

    def is_asked_for(vm: str) -> bool:
        """Returns whether a request is why record and guest differ. Only a move puts them on different hosts."""
        actions = servers[vm].asked_within(_REQUEST_S)
        if not actions or requests.MOVING.intersection(actions) or vm not in records or records[vm].deleted == "1":
            return bool(actions)
        host = computes.get(records[vm].host)
        return read(vm).state != "live" or (host is not None and read(vm).host in names[host])

    for host, vm, words, counts in suspects:
        if host not in harms and not is_asked_for(vm) and (not counts or counts(read(vm))):
            harms[host] = f"nova would {words}"
    has_work = {computes[each.host] for each in records.values() if each.host in computes and each.deleted == "0"}
    return harms, has_work | {host for host, own in guests.items() if own}


def _read(databases: LiveDatabases, computes: Mapping[str, str], guests: Guests) -> dict[str, _Record]:
    """Returns those of the guests and of their hosts. A resize may leave a deleted copy in another cell."""
    columns = "uuid", "host", "vm_state", "task_state", "deleted <> 0", "cleaned IS TRUE"
    source = f"instances WHERE {among('host', computes)} AND (deleted = 0 OR cleaned IS NOT TRUE)"
    rows = databases.select("nova", columns, source)
    placed = {row[0] for row in rows if row[4] == "0"}
    if others := {vm for own in guests.values() for vm in own} - placed:
        rows += databases.select("nova", columns, f"instances WHERE {among('uuid', others)}")
    return {row[0]: _Record(*row) for row in sorted(rows, key=lambda row: row[4] == "0")}


def _lives(reading: Reading) -> bool:
    return reading.state != "absent" and reading.source.startswith("agent:")


def _rests_on_a_base(reading: Reading) -> bool:
    """Returns whether it is a guest of nova's, on one host, with a disk that needs a file of the image cache."""
    disks = json.loads(reading.fields.get("disks") or "[]")
    return reading.state == "live" and any(disk.get("base") for disk in disks)


def _of_records(records: Mapping[str, _Record], computes: Mapping[str, str], guests: Guests) -> Iterator[_Threat]:
    for host, own in guests.items():
        for vm, power in own.items():
            is_recorded_there = vm in records and computes.get(records[vm].host) == host
            if vm in records and (words := _against_a_guest(records[vm], power, is_recorded_there)):
                yield _Threat(host, vm, words)
            elif is_recorded_there and records[vm].state == "rescued":
                words = f"unrescue vm {vm}, which is not in rescue"
                yield _Threat(host, vm, words, lambda reading: not reading.fields.get("rescued"))
            elif not is_recorded_there and not (vm in records and records[vm].state == _SET_ASIDE):
                words = f"erase the base image of vm {vm}, which its database does not have there"
                yield _Threat(host, vm, words, _rests_on_a_base)
    for vm, record in records.items():
        if (host := computes.get(record.host, "")) and vm not in guests[host]:
            if record.deleted == "0" and (record.state != _SET_ASIDE or record.task):
                yield _Threat(host, vm, f"take vm {vm} for its own, which is on another host", _lives)
            elif (record.deleted, record.cleaned) == ("1", "0"):
                yield _Threat(host, vm, f"erase the folder of vm {vm}, which its database has as deleted", _lives)


def _against_a_guest(record: _Record, power: str, is_recorded_there: bool) -> str:
    """Returns what the nova-compute beside it would do."""
    if record.deleted == "1" or (is_recorded_there and record.state == "deleted"):
        return f"destroy vm {record.vm}, which its database has as deleted"
    if not is_recorded_there:
        return ""
    if power in _ALIVE and record.state in _BY_STATE:
        return f"{_BY_STATE[record.state]} vm {record.vm}, which its database has as {record.state}"
    is_idle = not record.task or record.task in (_OF_STARTS if power in _ALIVE else _OF_STOPS)
    return "" if is_idle else f"go on with the task {record.task} of vm {record.vm}, which no customer has asked for"


def _of_migrations(databases: LiveDatabases, computes: Mapping[str, str], guests: Guests) -> Iterator[_Threat]:
    evacuated = "migration_type = 'evacuation' AND status IN ('accepted', 'pre-migrating', 'done')"
    source = f"migrations WHERE {evacuated} AND {among('source_compute', computes)}"
    for vm, name in databases.select("nova", ["instance_uuid", "source_compute"], source):
        if vm in guests[host := computes[name]]:
            yield _Threat(host, vm, f"destroy vm {vm}, which its database has as evacuated")
    either = f"({among('m.source_compute', computes)} OR {among('m.dest_compute', computes)})"
    source = "migrations m JOIN instances i ON i.uuid = m.instance_uuid AND i.deleted <> 0"
    source += f" WHERE m.status = 'error' AND {either}"
    for vm, *ends in databases.select("nova", ["m.instance_uuid", "m.source_compute", "m.dest_compute"], source):
        for host in filter(None, map(computes.get, ends)):
            yield _Threat(host, vm, f"erase the folder of vm {vm}, which its database has as deleted", _lives)


def _of_cinder(
    databases: LiveDatabases, storers: Mapping[str, str], oldest_request_s: float
) -> Iterator[tuple[str, str]]:
    """Yields each host with a deletion that its start would finish, unless a customer has asked for that since."""
    is_old = f"COALESCE(w.created_at, '1970-01-01') < UTC_TIMESTAMP() - INTERVAL {int(oldest_request_s)} SECOND"
    source = (
        f"workers w JOIN services s ON s.id = w.service_id WHERE w.status = 'deleting' AND NOT w.deleted AND {is_old}"
    )
    rows = databases.select("cinder", [CINDERS_HOST, "w.resource_id"], f"{source} AND {among(CINDERS_HOST, storers)}")
    for name, volume in rows:
        yield storers[name], f"cinder would go on deleting volume {volume}, which no customer has asked for"
