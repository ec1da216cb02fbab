"""Writes the script that may be applied: the repair, the operator's mending, and a lock on each VM that differs."""

import hashlib
from dataclasses import dataclass
from pathlib import Path

from rollcall.backup.openstack.dump.databases import Databases
from rollcall.backup.openstack.dump.releases import release_of
from rollcall.backup.openstack.ovn.recorded import Recorded
from rollcall.backup.openstack.ovn.wiring import differences
from rollcall.backup.openstack.repair import ovn, sql
from rollcall.backup.openstack.repair.evidence import Evidence
from rollcall.backup.openstack.repair.gone import Gone
from rollcall.backup.openstack.repair.locks import Locks
from rollcall.backup.openstack.repair.policy import Driver
from rollcall.backup.openstack.repair.steps import SCRIPT, TABLES, TITLE, VERIFIED, write_files
from rollcall.backup.openstack.repair.work import Doubt, Topic, Work, is_provisioned
from rollcall.backup.openstack.verify.agents import unlike_the_hosts
from rollcall.backup.openstack.verify.domains import unlike_their_domains
from rollcall.backup.openstack.verify.scratch import Scratch, scratch_server
from rollcall.model.errors import BadInput, Refused

DIFFERENCES = "differences.txt"
MAX_BYTES = 2 << 30
_END = "\nCOMMIT;\n"
_LISTED = 20  # In a refusal. The file has them all.
_HEADING = (
    "# Rollcall's list of differences, format 1. neutron would change each of these, at its start or at an edit.",
    "# Mend them in SQL, for --mend. Or copy the lines whose change you accept into a file, for --accept.",
)


@dataclass(frozen=True, slots=True)
class Verdict:
    sha256: str  # Of the repair that was tried.
    locked: list[str]  # The VMs that differ, besides those that the repair locks, each with how.
    accepted: list[str]


def verify(
    export: Path,
    dumps: list[Path],
    repair: Path,
    northbound: Path | None = None,
    mend: Path | None = None,
    accept: Path | None = None,
) -> Verdict:
    """`export` shows what runs now, and `repair` is the folder that `write_repair` filled from these dumps."""
    script = _read(repair / SCRIPT)
    head, end, tail = script.rpartition(_END)
    if not (script.startswith(f"-- {TITLE}") and end):
        raise BadInput(f"{repair / SCRIPT} is cut off, or is no repair of Rollcall's")
    if accept and (repair / DIFFERENCES).exists() and accept.samefile(repair / DIFFERENCES):
        raise BadInput(f"{accept} is written anew at each run", next_step="Give a copy of the lines that you accept.")
    head += f"\n\n-- Mended by the operator\n{_read(mend)}\n;" if mend else ""
    agreed = {line.strip() for line in _read(accept).splitlines()} if accept else set()
    (repair / VERIFIED).unlink(missing_ok=True)
    evidence = Evidence(export)
    running = ovn.read_northbound(evidence, northbound)
    with scratch_server() as scratch:
        scratch.restore(*dumps)
        scratch.execute([ovn.IS_VERIFIED, head, end, tail], f"{repair / SCRIPT}{f' with {mend}' if mend else ''}")
        work = Work(evidence, Databases([scratch.dump()], TABLES), Gone(None), running)
        locks, locked = _lock_what_differs(work)
        scratch.execute((f"{line}\n" for line in (*sql.SESSION, *locks)), "locking the VMs that differ")
        found = list(dict.fromkeys(sql.one_line(line).strip() for line in _network_differences(work, scratch)))
    write_files(repair, {DIFFERENCES: [*_HEADING, *found]})
    if waiting := [line for line in found if line not in agreed]:
        raise Refused(
            f"the repair is not verified: {len(waiting):,} of neutron's records would differ from what runs",
            code="differences",
            evidence=waiting[:_LISTED],
            next_step=f"Keep neutron held. See {repair / DIFFERENCES}, and verify again with --mend or --accept.",
        )
    verdict = Verdict(hashlib.sha256(script.encode()).hexdigest(), locked, found)
    about = [f"-- {TITLE}, verified. The SHA-256 of {SCRIPT} was {verdict.sha256}"]
    about += [f"-- Accepted: {line}" for line in found]
    write_files(repair, {VERIFIED: [*about, ovn.IS_VERIFIED, head, *locks, end + tail]})
    return verdict


def _lock_what_differs(work: Work) -> tuple[list[str], list[str]]:
    """The statements, and the VMs that they lock."""
    locks = Locks(work, lock_all=False)
    for cell in work.databases.all("nova"):
        for row, reasons in unlike_their_domains(work.evidence, cell):
            if not locks.has_locked(row.uuid):
                locks.lock(cell, row.uuid, row, dict.fromkeys(reasons, Doubt.UNKNOWN))
    return list(work.script.lines), list(work.findings[Topic.LOCKED])


def _network_differences(work: Work, scratch: Scratch) -> list[str]:
    found = []
    if work.northbound:
        recorded = Recorded(work.databases.one("neutron"), release_of(work.databases))
        found += [f"{row}: it is in OVN, and cannot be read" for row in sorted(work.northbound.unread)]
        plugged = {port for port, fact in work.evidence.ports.items() if fact.reported and not is_provisioned(port)}
        found += differences(work.northbound, recorded, plugged)
    elif Driver.OVN in work.drivers:
        found.append("all of OVN: it cannot be read without --northbound")
    if work.drivers != {Driver.OVN}:
        found += unlike_the_hosts(work, scratch)
    return found


def _read(path: Path) -> str:
    try:
        if path.stat().st_size > MAX_BYTES:
            raise BadInput(f"{path} is over {MAX_BYTES >> 30} GiB")
        return path.read_text("utf-8-sig")
    except (OSError, UnicodeDecodeError) as error:
        raise BadInput(f"cannot read {path} as UTF-8 text: {error}") from error
