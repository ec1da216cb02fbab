"""Writes the folder that an operator applies: the verified script, its report and the signed verdict."""

import hashlib
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rollcall.backup.verdict import VERDICT, Verdict
from rollcall.common.display import one_line
from rollcall.export.staging import staged_file
from rollcall.maps import leaps, ranges, sequel
from rollcall.maps.checks import agreement
from rollcall.maps.cloud import read_export
from rollcall.maps.identity import under_the_dumps_ids
from rollcall.maps.mapfile import Map
from rollcall.maps.reading import restored
from rollcall.maps.repair import Repair, Site, repair, require_steps
from rollcall.maps.script import TITLE
from rollcall.model.errors import BadInput

VERIFIED, REPORT = "verified.sql", "report.txt"
_REPORT_TITLE = "Rollcall's report on a repair through a map"
_LEAPT_BLIND = "Agents remember an incident of which no record is left, so ids leap by millions."
_DONE = {"add": "added", "update": "updated", "remove": "removed"}


def write_verified(
    map: Map,
    dump: Path,
    take_export: Callable[[], Path],
    out: Path,
    key: Ed25519PrivateKey,
    after: Path | None = None,
    delete: Path | None = None,
    record: Path | None = None,
    tell_the_store: Callable[[dict[str, int]], object] = lambda leaps: None,
) -> tuple[Verdict, dict[str, int]]:
    """Returns the verdict, and how much was changed. Nothing is written unless every check has passed.

    `after` is the folder of an earlier repair, and `delete` a file of the deletions that are approved.
    `record` is the file of all repairs' leaps, and the store is told of this one's too."""
    require_steps(map)
    if delete and (out / sequel.GONE).exists() and delete.samefile(out / sequel.GONE):
        raise BadInput(f"{delete} is written anew at each run", next_step="Give a copy of the lines that you approve.")
    if after and after.resolve() == out.resolve():
        raise BadInput("--after must be the repair that has been applied, so write this one to another folder")
    earlier, approved = (
        sequel.read_holds(after) if after else sequel.Holds(),
        sequel.read_approved(delete) if delete else set(),
    )
    with restored(map, dump) as scratch:
        site = Site.of(map, dump, scratch)
        agreement.check_reads(map, site.dump)
        evidence = under_the_dumps_ids(read_export(take_export()), site.dump)
        agreement.check(map, evidence, site.dump, is_fresh=False)
        evidence = sequel.knowing_the_stopped(evidence, site.dump, earlier)
        deleted = approved & sequel.gone(evidence, site.dump, earlier)
        recorded = leaps.highest(evidence.leaps, leaps.read(record) if record else {})
        blind = leaps.blind(recorded, evidence.strangers_generation, time.time())
        done = repair(site, evidence, earlier, deleted, recorded | blind)
    tell_the_store(reached := done.reached | {leaps.GENERATION: evidence.generation})
    try:
        if record:
            leaps.record(record, reached)
    except BadInput as error:  # The key may be on a read-only disk, and this repair is right without the record.
        done.plan.left_out.append(f"The copy of this leap beside the key, so only the store has it: {error.message}")
    spared = sorted(approved - deleted & site.dump.rows["vms"].keys())
    done.plan.left_out += [
        f"VM {id} is not deleted: it is not proven gone with all of its parts, or needs --after" for id in spared
    ]
    script = "".join(done.script.text()).encode()
    locked = [f"{vm}: {why}" for vm, why in done.locks("vms").items()]
    verdict = Verdict(
        evidence.generation, hashlib.sha256(script).hexdigest(), locked, [], {}, evidence.index, done.script.stamp
    )
    report = "".join(
        f"{one_line(line)}\n" for line in (_REPORT_TITLE, *[_LEAPT_BLIND] * bool(blind), *report_lines(done))
    )
    # Inner files take their places first. So no verdict is ever newer than the script beside it.
    with (
        staged_file(out / VERDICT, b"{") as verdict_file,
        staged_file(out / REPORT, _REPORT_TITLE.encode()) as report_file,
        staged_file(out / sequel.HOLDS, b"{") as holds_file,
        staged_file(out / sequel.GONE, b"# Rollcall") as gone_file,
        staged_file(out / VERIFIED, TITLE.encode()) as script_file,
    ):
        verdict_file.write_text(f"{verdict.signed_with(key)}\n")
        report_file.write_text(report, "utf-8")
        holds_file.write_bytes(msgspec.json.encode(done.holds))
        gone_file.write_text(
            "".join(f"{line}\n" for line in sequel.gone_lines(evidence, done.repaired, done.holds)), "utf-8"
        )
        script_file.write_bytes(script)
    return verdict, counts(done)


def counts(done: Repair) -> dict[str, int]:
    """Returns how many rows of each kind were changed, and how."""
    plan = done.plan
    tables = {table: list(rows.values()) for table, rows in plan.rows.items()}
    tables |= {"ips": plan.ips, "attachments": list(plan.attachments.values())}
    found = Counter(f"{table} {_DONE[row['action']]}" for table, rows in tables.items() for row in rows)
    found.update({f"{table} locked": len(done.locks(table)) for table in plan.locks})
    found.update({"subnets withheld": len(plan.withheld), "subnets released": sum(map(bool, plan.released.values()))})
    found.update({"vms deleted": len(plan.deleted), "left out": len(plan.left_out)})
    return dict(+found)


def report_lines(done: Repair) -> Iterator[str]:
    plan = done.plan
    yield from ("", *(f"{what}: {count:,}" for what, count in counts(done).items()))
    lists = {
        "Left out": plan.left_out,
        "Deleted VMs": [f"{vm['vm']}: {vm['name']}" for vm in plan.deleted],
        "Locked VMs": [f"{id}: {why}" for id, why in done.locks("vms").items()],
        "Locked volumes": [f"{id}: {why}" for id, why in done.locks("volumes").items()],
        "Withheld, because these addresses are not proven free": [
            f"subnet {done.ids['subnet'].get(id, id)}: {sum(last - first + 1 for first, last in spans):,}, "
            f"from {ranges.address(spans[0][0])} to {ranges.address(spans[-1][1])}"
            for id, spans in plan.withheld.items()
        ],
        "New VMs, each with the id that its machine has": [
            f"{done.ids['vm'][row['vm']]}: {row['vm']}, {row['name']}"
            + ". Another VM has that name" * bool(row["name_taken"])
            for row in plan.added("vms")
        ],
    }
    for heading, lines in lists.items():
        yield from ("", heading, *(f"  {line}" for line in lines)) if lines else ()
