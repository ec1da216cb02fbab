"""Tries a map with every check, before it is needed. Nothing is kept that could be applied."""

import time
from dataclasses import dataclass, field
from itertools import chain
from pathlib import Path

import msgspec

from rollcall.maps.checks import agreement, counters, judge, speaking, two_dumps
from rollcall.maps.cloud import Evidence, Holder, Reading, Row, read_export
from rollcall.maps.identity import under_the_dumps_ids
from rollcall.maps.imagined import as_it_reads
from rollcall.maps.mapfile import ID, Map
from rollcall.maps.planting import planted, with_a_returned_vm
from rollcall.maps.reading import restored
from rollcall.maps.repair import Repair, Site, check_idle, repair, require_steps
from rollcall.maps.sequel import gone


@dataclass(slots=True)
class Passed:
    """What a rehearsal has shown, and what it could not."""

    rows: dict[str, int]
    shown: list[str] = field(default_factory=list)
    unproven: list[str] = field(default_factory=list)
    took_s: float = 0  # To restore the dump and repair it once, as the night does.


def rehearse(map: Map, dump: Path, forecast: Path | None, earlier: Path | None, program: Path | None) -> Passed:
    """Returns only if the map passes. With no forecast, the machines are taken to run just what the dump says."""
    began = time.monotonic()
    with restored(map, dump) as scratch:
        site = Site.of(map, dump, scratch)
        passed = Passed(_sizes(site.dump), took_s=time.monotonic() - began)
        if not (forecast or map.all("repair")):
            passed.unproven.append("The map has no `repair` section, so it can only read a backup.")
            return passed
        require_steps(map)
        agreement.check_reads(map, site.dump)
        if forecast:
            evidence = under_the_dumps_ids(read_export(forecast), site.dump)
            agreement.check(map, evidence, site.dump, is_fresh=True)
            passed.shown.append("The dump's reading agrees with the machines.")
            passed.unproven += agreement.check_unread(map, evidence, site.dump)
        else:
            evidence = _imagined(site.dump)
            passed.unproven.append("Only `rollcall readiness` compares the reading with the machines.")
        check_idle(site)
        with scratch.connect() as session:
            counters.check_one_dump(map, standings := counters.standings(map, site.dump, session))
        borne_out, before, counted = (
            two_dumps.check(site, earlier, standings) if earlier else (0, Reading(), set[str]())
        )
        lost = [(before, id) for id in sorted(before.rows["vms"].keys() - site.dump.rows["vms"].keys())[:1]]
        evidence, lacking = planted(evidence, site.dump, map.never)
        began = time.monotonic()
        done = repair(site, evidence)
        passed.took_s += time.monotonic() - began
        with scratch.connect() as session:
            uncounted = counters.unproven(map, counted, counters.standings(map, done.repaired, session))
        intents = judge.check(map, program, scratch, evidence, done) if program else 0
        last = _repair_again(Site.of(map, None, scratch), evidence, done)
        _bring_back(
            Site(map, None, scratch, last.repaired), deleted=[(site.dump, vm["vm"]) for vm in last.plan.deleted] + lost
        )
        if map.all("handback"):
            passed.unproven += speaking.check(map, scratch, site.dump)
            passed.shown.append("The database takes each `handback` section.")
    passed.shown.append("Each planted difference was repaired and read back, and nothing else changed.")
    passed.unproven += uncounted
    passed.unproven += [
        f"Too few VMs run with all cards and disks `live` to plant these: {', '.join(lacking)}."
    ] * bool(lacking)
    passed.unproven += [f"A repair would leave this out: {line}." for line in done.plan.left_out[:3]]
    for table, what in (("rc_released", "release what this one withholds"), ("rc_deleted", "delete VMs")):
        passed.unproven += [f"No step names {table}, so no later repair can {what}."] * (not map.mentions(table))
    passed.unproven += [f"No row is compared in {', '.join(map.ignores)}, which the map ignores."] * bool(map.ignores)
    if borne_out:
        passed.shown.append(f"The application's own writing bears out {borne_out:,} repaired rows.")
    else:
        passed.unproven.append("Columns that the map never reads are unproven, with no --earlier dump that differs.")
    if intents:
        passed.shown.append(f"None of the application's {intents:,} intents would do harm.")
    else:
        passed.unproven.append("Locks and withholding are unproven, with no --judge that names what it would do.")
    return passed


def _repair_again(site: Site, first: Evidence, done: Repair) -> Repair:
    """Tries the repair that follows once every host has answered, and the operator has approved each deletion."""
    evidence, holds = as_it_reads(site.dump), done.holds
    absent = {id for id in holds.vms if first.rows["vms"].get(id, Row())["state"] == "absent"}
    absent.update(_bystanders(site.dump, first, done)[-1:] if site.map.mentions("rc_deleted") else ())
    for table, ids in (("vms", holds.vms), ("volumes", holds.volumes)):
        for row in (evidence.rows[table][id] for id in ids if id in evidence.rows[table]):
            row.update(state="live", reason="", power="running")
    for row in chain(evidence.rows["vms"].values(), evidence.rows["ports"].values(), evidence.attachments.values()):
        row.update({"state": "absent", "reason": ""} if row["vm"] in absent else {})
    ports = {id for id, row in evidence.rows["ports"].items() if row["vm"] in absent}
    for key, holders in evidence.ips.items():
        evidence.ips[key] = tuple(Holder(h.port, h.shared, "reserved") if h.port in ports else h for h in holders)
    for key, holders in evidence.ips.items():
        if not any(each.port for each in holders):
            evidence.ips[key] = (Holder("", state="reserved", is_unshown=True),)
    map = site.map
    earlier = holds if map.mentions("rc_released") else msgspec.structs.replace(holds, withheld={})
    return repair(site, evidence, earlier, gone(evidence, site.dump, holds) if map.mentions("rc_deleted") else ())


def _bystanders(repaired: Reading, first: Evidence, done: Repair) -> list[str]:
    """Returns the running VMs that a repair has not staged, and that have an address in a pool that it has withheld.

    A mark that the withholding has put on such an address shows only once its VM is deleted."""
    pools = {id for id in done.holds.withheld if repaired.rows["subnets"].get(id, Row())["pooled"] == "true"}
    ports = {each.port for key, holders in repaired.ips.items() if key[0] in pools for each in holders}
    vms = {row["vm"] for id, row in repaired.rows["ports"].items() if id in ports} - done.plan.rows["vms"].keys()
    live = (id for id in vms if first.rows["vms"].get(id, Row())["state"] == "live")
    return sorted(id for id in live if repaired.rows["vms"][id]["power"] == "running")


def _bring_back(site: Site, deleted: list[tuple[Reading, str]]) -> None:
    """Tries the repair of a VM whose domain has outlived its deletion. Its row may only be marked as deleted."""
    if deleted:
        repair(site, with_a_returned_vm(as_it_reads(site.dump), *deleted[0]))


def _sizes(reading: Reading) -> dict[str, int]:
    sizes = {table: len(rows) for table, rows in reading.rows.items()}
    sizes |= {table: len(getattr(reading, table)) for table in ("ips", "attachments", "withheld", "pool")}
    return {table: sizes[table] for table in reading.columns}


def _imagined(dump: Reading) -> Evidence:
    """Machines seldom know a database's numbers."""
    evidence = as_it_reads(dump)
    made_up = " ".join(column for table, column in ID.items() if all(id.isdigit() for id in dump.rows[table]))
    for row in chain(evidence.attachments.values(), *(rows.values() for rows in evidence.rows.values())):
        row["made_up"] = made_up
    return evidence
