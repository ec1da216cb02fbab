"""Writes the script that may be applied: the repair, the operator's mending, and a lock on each VM that differs."""

import hashlib
import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack
from functools import partial
from itertools import chain
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.aside import aside, is_large, uncollected
from rollcall.backup.verdict import VERDICT, Verdict, read_verdict, require_current
from rollcall.common.forks import cores
from rollcall.model.errors import BadInput, Refused
from rollcall.openstack.ovn.wiring import differences
from rollcall.openstack.repair import sql
from rollcall.openstack.repair.evidence import Evidence
from rollcall.openstack.repair.gone import Gone
from rollcall.openstack.repair.neutron import ovn
from rollcall.openstack.repair.nova.locks import Locks
from rollcall.openstack.repair.policy import Driver
from rollcall.openstack.repair.safeguards import IS_VERIFIED
from rollcall.openstack.repair.steps import (
    PREMISES,
    SCRIPT,
    TITLE,
    VERIFIED,
    Premises,
    forget_verification,
    write_files,
)
from rollcall.openstack.repair.work import Doubt, Topic, Work, is_provisioned
from rollcall.openstack.verify import applied, ovn_rows
from rollcall.openstack.verify.agents import Difference, neutrons_hosts, unlike_the_hosts
from rollcall.openstack.verify.domains import beyond_a_lock, unlike_their_domains
from rollcall.openstack.verify.owners import read_owners, unfounded
from rollcall.openstack.verify.pools import offered_again
from rollcall.openstack.verify.ports import free_addresses, unlike_their_guests
from rollcall.openstack.verify.rehearsal import Rehearsal, rehearsing
from rollcall.openstack.verify.side_by_side import MENDED

DIFFERENCES = "differences.txt"
MAX_BYTES = 2 << 30
_END = "\nCOMMIT;\n"
_SHARES = 4  # Of the VMs. With more, comparing them would end before the longest other check.
_LISTED = 20  # In a refusal. The file has them all.
_HEADING = (
    "# Rollcall's list of differences, format 1. neutron would change each of these, at its start or at an edit.",
    "# Mend them in SQL, for --mend. Or copy the lines whose change you accept into a file, for --accept.",
)


def verify(
    export: Path,
    dumps: list[Path],
    repair: Path,
    key: Ed25519PrivateKey | None,
    northbound: Path | None = None,
    mend: Path | None = None,
    accept: Path | None = None,
) -> Verdict:
    """`export` shows what runs now, and `repair` is the folder that `write_repair` filled from these dumps.

    With no key it is only a trial, and writes nothing that can be applied."""
    with rehearsing(dumps) as rehearsal:
        return verify_on(rehearsal, lambda: export, repair, key, northbound, mend, accept)


@uncollected()
def verify_on(
    rehearsal: Rehearsal,
    take_export: Callable[[], Path],
    repair: Path,
    key: Ed25519PrivateKey | None,
    northbound: Path | ovn.Copy | None = None,
    mend: Path | None = None,
    accept: Path | None = None,
    acted: int = 0,
) -> Verdict:
    """The export is taken and read while the script is tried, so it is newer than the repair and costs no time.

    `acted` is the log position at which the store last granted or changed something."""
    script = read_script(repair / SCRIPT)
    head, end, tail = script.rpartition(_END)
    word = re.search(f"^{PREMISES}(.*)", script, re.MULTILINE)
    if not (script.startswith(f"-- {TITLE}") and word and end):
        raise BadInput(f"{repair / SCRIPT} is cut off, or is no repair of this release of Rollcall")
    try:
        premises = msgspec.json.decode(word[1], type=Premises)
    except msgspec.DecodeError as error:
        raise BadInput(f"{repair / SCRIPT} has damaged premises: {error}") from error
    head += f"{MENDED}{read_script(mend)}\n;" if mend else ""
    agreed = _accepted(repair, accept) if accept else set()
    require_current(repair, premises.index, acted)
    tried = rehearsal.begin(f"{IS_VERIFIED}{head}{end}{tail}", f"{repair / SCRIPT}{f' with {mend}' if mend else ''}")
    with ovn.reading(northbound) as copy:
        evidence = Evidence(take_export())
        if key and (evidence.manifest.get("standby") or evidence.manifest.get("forecast")):
            message = "no repair is verified while the store stands by, because nothing is fenced"
            raise Refused(message, code="standby", next_step="For a trial, run `rollcall readiness --dump DUMP`.")
        forget_verification(repair)
        running = copy.vouched_by(evidence) if copy else None
    work = Work(evidence, tried.result(), Gone(None), running)
    locks, locked, unlike = _compare(work, rehearsal, premises.behind)
    found = {sql.one_line(each.line).strip(): each for each in unlike}
    write_files(repair, {DIFFERENCES: [*_HEADING, *found]})
    if exposed := [line for line, each in found.items() if line not in agreed and each.word not in premises.isolated]:
        raise Refused(
            f"the repair is not verified: {len(exposed):,} of OpenStack's records would differ from what runs",
            code="differences",
            evidence=exposed[:_LISTED],
            next_step=f"Keep neutron held. See {repair / DIFFERENCES}, and verify again with --mend or --accept.",
        )
    generation, digest = msgspec.convert(evidence.manifest["generation"], int), hashlib.sha256(script.encode())
    waiting = {line: list(each.hosts) for line, each in found.items()}
    stamp = applied.stamp_for(work.databases.one("placement").name, [head, *locks])
    index = msgspec.convert(evidence.manifest["index"], int)
    verdict = Verdict(generation, digest.hexdigest(), locked, [], waiting, premises.index, stamp, index, work.firewalls)
    verdict = verdict.accepting(agreed)
    if not key:
        return verdict
    about = [f"-- {TITLE}, verified. The SHA-256 of {SCRIPT} was {verdict.sha256}"]
    about += [f"-- Accepted: {line}" for line in verdict.accepted]
    lines = [*about, IS_VERIFIED, head, *locks, *applied.stamping(stamp), end + tail]
    write_files(repair, {VERIFIED: lines, VERDICT: [verdict.signed_with(key)]})
    return verdict


def sign_for(repair: Path, key: Ed25519PrivateKey, accept: Path) -> Verdict:
    """For differences that an earlier `verify` left held, such as those that have been mended through the API since."""
    verdict, agreed = read_verdict(repair, key.public_key()), _accepted(repair, accept)
    if strange := sorted(agreed - verdict.waiting.keys() - set(verdict.accepted)):
        evidence = [sql.one_line(line[:500]) for line in strange[:_LISTED]]
        raise BadInput(f"{accept} has lines that are not in {DIFFERENCES}. Nothing was signed.", evidence=evidence)
    verdict = verdict.accepting(agreed)
    write_files(repair, {VERDICT: [verdict.signed_with(key)]})
    return verdict


def _accepted(repair: Path, accept: Path) -> set[str]:
    if (repair / DIFFERENCES).exists() and accept.samefile(repair / DIFFERENCES):
        raise BadInput(f"{accept} is written anew at each run", next_step="Give a copy of the lines that you accept.")
    return {line.strip() for line in read_script(accept).splitlines()} - {"", *_HEADING}


def _compare(work: Work, rehearsal: Rehearsal, behind: list[str]) -> tuple[list[str], list[str], list[Difference]]:
    """Return the statements that lock VMs, those VMs, and what no lock makes safe. The checks run side by side."""
    scratch, dumped = rehearsal.scratch, rehearsal.dumped_owners()
    checks: list[Callable[[Work], Iterable[str]]] = [
        beyond_a_lock,
        lambda work: unfounded(work, dumped, read_owners(scratch)),
        lambda work: offered_again(work, dumped),
        _unallocated,
        unlike_their_guests,
        free_addresses,
        _unlike_ovn,
        ovn_rows.unlike_what_runs,
    ]
    with ExitStack() as stack:
        asides = [aside(partial(_lines, check, work), work.databases.size) for check in checks]
        results = [stack.enter_context(each) for each in reversed(asides)][::-1]  # The last ones take longest.
        locks, locked = _lock_what_differs(work)
        scratch.execute((f"{line}\n" for line in (*sql.SESSION, *locks)), "locking the VMs that differ")
        unlike = [Difference(line) for result in results for line in result()]
    if Driver.OVN in work.drivers and not work.northbound:
        unlike.append(Difference("all of OVN: it cannot be read without --northbound", ovn.OVN, neutrons_hosts(work)))
    if work.drivers != {Driver.OVN}:
        unlike += unlike_the_hosts(work, scratch, behind)
    return locks, locked, unlike


def _lines(check: Callable[[Work], Iterable[str]], work: Work) -> list[str]:
    return list(check(work))


def _lock_what_differs(work: Work) -> tuple[list[str], list[str]]:
    """The statements, and the VMs that they lock."""
    cells = work.databases.all("nova")
    shares = min(_SHARES, cores()) if is_large(work.databases.size) else 1

    def compare(share: int) -> list[list[tuple[schema.Instance, list[str], bool]]]:
        return [list(unlike_their_domains(work, cell, share, shares)) for cell in cells]

    with ExitStack() as stack:
        results = [stack.enter_context(aside(partial(compare, share), work.databases.size)) for share in range(shares)]
        locks = Locks(work, lock_all=False)
        by_share = [result() for result in results]
    for cell, *found in zip(cells, *by_share, strict=True):
        for row, reasons, are_leftovers in chain(*found):
            # A lock stops users. Only ERROR stops nova's own tasks, which pass over a VM that has no host.
            is_out_of_reach = are_leftovers or row.vm_state == "error" or not row.host
            if not (locks.has_locked(row.uuid) and row.locked_by and is_out_of_reach):
                locks.lock(cell, row.uuid, row, dict.fromkeys(reasons, Doubt.UNKNOWN))
    return list(work.script.lines), list(work.findings[Topic.LOCKED])


def _unlike_ovn(work: Work) -> Iterator[str]:
    if work.northbound:
        recorded = ovn.recording(work)
        yield from (f"{row}: it is in OVN, and cannot be read" for row in sorted(work.northbound.unread))
        plugged = {port for port, fact in work.evidence.ports.items() if fact.reported and not is_provisioned(port)}
        yield from differences(work.northbound, recorded, plugged)


def _unallocated(work: Work) -> Iterator[str]:
    """A floating IP's row has its own copy of the address, which does not keep neutron from giving that out."""
    neutron = work.databases.one("neutron")
    floating = {(row.floating_port_id, row.floating_ip_address): row for row in neutron.rows(schema.FloatingIp)}
    for allocation in neutron.rows(schema.IpAllocation) if floating else ():
        floating.pop((allocation.port_id, allocation.ip_address), None)
    for (port, ip), row in sorted(floating.items()):
        yield f"floating IP {row.id}: no subnet of network {row.floating_network_id} gives {ip} to its port {port}"


def read_script(path: Path) -> str:
    try:
        if path.stat().st_size > MAX_BYTES:
            raise BadInput(f"{path} is over {MAX_BYTES >> 30} GiB")
        return path.read_text("utf-8-sig")
    except (OSError, UnicodeDecodeError) as error:
        raise BadInput(f"cannot read {path} as UTF-8 text: {error}") from error
