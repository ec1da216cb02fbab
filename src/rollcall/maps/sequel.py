"""A second repair. It lifts what an earlier one held back, and deletes the VMs that the operator has approved."""

from collections.abc import Collection, Iterator
from dataclasses import replace
from pathlib import Path

import msgspec

from rollcall.common.display import one_line
from rollcall.maps import ranges
from rollcall.maps.cloud import Evidence, Holder, Pair, Reading, Row
from rollcall.maps.identity import Ids
from rollcall.maps.plan import OFF, Plan
from rollcall.model.errors import BadInput

HOLDS, GONE = "holds.json", "gone.txt"
GONE_HEADING = "# Rollcall's list of VMs that no machine has, format 1. Copy those that you approve, for --delete."
_MAX_BYTES = 1 << 30


class Holds(msgspec.Struct, frozen=True, tag="holds/1"):
    """What repairs have locked and withheld, by the database's ids. The application's own locks are not among them."""

    vms: list[str] = []
    volumes: list[str] = []
    withheld: dict[str, list[tuple[str, str]]] = {}
    stopped: list[str] = []  # Those of the VMs that were stopped, and so may rightly have no domain. A lock hides that.


def _content(path: Path) -> bytes:
    try:
        if path.stat().st_size > _MAX_BYTES:
            raise BadInput(f"{path} is over {_MAX_BYTES >> 30} GiB")
        return path.read_bytes()
    except OSError as error:
        raise BadInput(f"cannot read {path}: {error.strerror}") from error


def read_holds(folder: Path) -> Holds:
    """Returns the holds of the repair in a folder."""
    try:
        return msgspec.json.decode(_content(folder / HOLDS), type=Holds)
    except msgspec.DecodeError as error:
        raise BadInput(f"cannot read {folder / HOLDS}: {error}") from error


def read_approved(path: Path) -> set[str]:
    """Returns the ids in a file of lines from gone.txt."""
    try:
        lines = [line.strip() for line in _content(path).decode("utf-8-sig").split("\n")]
        return {msgspec.json.decode(line, type=_Gone).vm for line in lines if line and not line.startswith("#")}
    except (UnicodeDecodeError, msgspec.DecodeError) as error:
        raise BadInput(one_line(f"{path} must hold only lines of {GONE}, in UTF-8: {error}")) from error


class _Gone(msgspec.Struct):
    vm: str
    name: str = ""
    project: str = ""


def gone_lines(evidence: Evidence, repaired: Reading, holds: Holds) -> Iterator[str]:
    """Yields the list from which an operator approves deletions."""
    yield GONE_HEADING
    for id in sorted(gone(evidence, repaired, holds)):
        vm = repaired.rows["vms"][id]
        yield msgspec.json.encode(_Gone(id, vm["name"], vm["project"])).decode()


def gone(evidence: Evidence, dump: Reading, holds: Holds) -> set[str]:
    """Returns the dump's VMs that are proven to be nowhere, and of whose parts none is in doubt.

    One that is locked counts only if the holds say that it was not stopped."""
    running = set(holds.vms).difference(holds.stopped)
    vms = {id for id in dump.rows["vms"] if evidence.rows["vms"].get(id, Row())["state"] == "absent"}
    vms = {id for id in vms if id in running or dump.rows["vms"][id]["locked"] != "true"}
    ports = {id: row["vm"] for id, row in dump.rows["ports"].items() if row["vm"] in vms}
    vms -= {vm for id, vm in ports.items() if evidence.rows["ports"].get(id, Row())["state"] != "absent"}
    vms -= {vm for (_, vm), row in evidence.attachments.items() if row["state"] in ("live", "unknown")}
    for key, holders in dump.ips.items() if ports else ():
        owners = {ports[each.port] for each in holders if each.port in ports}
        if owners and any(each.state in ("unknown", "conflict") for each in evidence.ips.get(key, ())):
            vms -= owners
    return vms


def knowing_the_stopped(evidence: Evidence, dump: Reading, holds: Holds) -> Evidence:
    """Returns the evidence as the store would give it if it knew which of the VMs that repairs locked were stopped."""
    stopped, states = set(holds.stopped), {}
    for id in holds.vms:
        state = evidence.rows["vms"].get(id, Row())["state"]
        if id in stopped and state == "absent":
            states[id] = "reserved"
        elif id not in stopped and state == "reserved" and not dump.rows["vms"].get(id, Row())["power"]:
            states[id] = "absent"  # The store has kept it only because the lock hides that it ran.

    def known(row: Row) -> Row:
        is_unshown = row["state"] in ("absent", "reserved") or row["reason"] == "unconfirmed"
        return row.but(state=states[row["vm"]], reason="") if row["vm"] in states and is_unshown else row

    tables = ("vms", "ports") if states else ()
    rows = {table: {id: known(row) for id, row in evidence.rows[table].items()} for table in tables}
    return replace(evidence, rows=evidence.rows | rows)


def without(vms: Collection[str], evidence: Evidence, dump: Reading) -> tuple[Evidence, Reading]:
    """Returns both as they are once these VMs are deleted, with their cards, and their addresses are free."""
    if not vms:
        return evidence, dump
    ports = {id for id, row in dump.rows["ports"].items() if row["vm"] in vms}
    attachments = {key: row for key, row in dump.attachments.items() if key[1] not in vms}
    orphans = {volume for volume, _ in dump.attachments} - {volume for volume, _ in attachments}
    leaving = {"vms": vms, "ports": ports, "volumes": () if dump.has("volumes", "locked") else orphans}
    rows = {table: {id: row for id, row in dump.rows[table].items() if id not in ids} for table, ids in leaving.items()}
    dump = replace(dump, rows=dump.rows | rows, attachments=attachments, ips=dict(dump.ips), pool=dict(dump.pool))
    shown = {key: row for key, row in evidence.attachments.items() if key[1] not in vms}
    evidence = replace(evidence, attachments=shown, ips=dict(evidence.ips))
    for key, holders in [(key, held) for key, held in dump.ips.items() if any(each.port in ports for each in held)]:
        dump.ips[key] = tuple(each for each in holders if each.port not in ports)
        evidence.ips[key] = tuple(each for each in evidence.ips.get(key, ()) if not _is_left_by(each, ports))
        if not dump.ips[key]:
            del dump.ips[key]
            if dump.rows["subnets"][key[0]]["pooled"] == "true":
                dump.pool[key] = holders[0].spelling
        if not evidence.ips[key]:
            del evidence.ips[key]
    return evidence, dump


def _is_left_by(holder: Holder, ports: Collection[str]) -> bool:
    return holder.state == "reserved" and holder.port in ports


def lift(plan: Plan, holds: Holds, evidence: Evidence, dump: Reading) -> None:
    """Adds to a plan the end of each hold for which no reason is left."""
    for table, ids in (("vms", holds.vms), ("volumes", holds.volumes)):
        for id in ids:
            old, fact = dump.rows[table].get(id, Row()), evidence.rows[table].get(id, Row())
            if old["locked"] == "true" and id not in plan.locks[table]:
                power = fact["power"] if fact["state"] == "live" else "stopped"
                plan.rows[table][id] = plan.rows[table].get(id, old).but(action="update", locked="", power=power)
    proven = [id for id in holds.withheld if id in dump.rows["subnets"] and id not in plan.not_free]
    taken = ranges.points([*dump.ips, *((row["subnet"], row["ip"]) for row in plan.ips)], proven)
    idle = ranges.points(_taken_for_nothing(plan, evidence, dump), proven)
    for id in proven:
        held = list(map(ranges.span, holds.withheld[id]))
        spans = ranges.without(held, taken[id])
        if not ranges.without(spans, ranges.unguarded(dump, {id: spans}).get(id, ())):  # The map withholds by taking.
            spans = ranges.without(held, ranges.without(taken[id], idle[id]))
        is_pooled = dump.rows["subnets"][id]["pooled"] == "true"
        plan.released[id] = [(at, at) for first, last in spans for at in range(first, last + 1)] if is_pooled else spans


def _taken_for_nothing(plan: Plan, evidence: Evidence, dump: Reading) -> Iterator[Pair]:
    """Yields the addresses that the dump has as taken with no port, and that only the dump speaks of."""
    staged = {(row["subnet"], row["ip"]) for row in plan.ips}
    for key, holders in dump.ips.items():
        if any(each.port for each in holders) or key in staged or key in evidence.in_use:
            continue
        if all(each.is_unshown and each.state in ("reserved", "absent") for each in evidence.ips.get(key, ())):
            yield key


def holds_after(plan: Plan, ids: Ids, earlier: Holds, evidence: Evidence, dump: Reading) -> Holds:
    """Returns the holds that stand once the plan is applied."""
    locked = {}
    for table, column, before in (("vms", "vm", set(earlier.vms)), ("volumes", "volume", set(earlier.volumes))):
        ours = (id for id in plan.locks[table] if id in before or dump.rows[table].get(id, Row())["locked"] != "true")
        locked[table] = [ids[column].get(id, id) for id in ours]
    withheld = {id: spans for id, spans in earlier.withheld.items() if id not in plan.released}
    for id, spans in plan.withheld.items():
        own = ids["subnet"].get(id, id)
        joined = ranges.without([*map(ranges.span, withheld.get(own, ())), *spans], ())
        withheld[own] = [(ranges.address(first), ranges.address(last)) for first, last in joined]
    were_stopped = {id for id, row in dump.rows["vms"].items() if row["power"] in OFF}.union(earlier.stopped)
    stopped = [
        id for id in locked["vms"] if id in were_stopped and evidence.rows["vms"].get(id, Row())["state"] != "absent"
    ]
    return Holds(locked["vms"], locked["volumes"], withheld, stopped)
