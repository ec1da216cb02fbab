"""The SQL that brings a restored dump of OpenStack's databases into line with an export."""

import shutil
import tempfile
from collections.abc import Callable, Collection, Iterable
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path

import msgspec

from rollcall.backup.openstack.dump.aside import is_large, uncollected
from rollcall.backup.openstack.dump.releases import release_of
from rollcall.backup.verdict import VERDICT
from rollcall.backup.withheld import LISTED, WITHHELD, file_stem, listing
from rollcall.common import disk, heap
from rollcall.common.forks import Fork
from rollcall.model.errors import BadInput
from rollcall.openstack.repair import safeguards, sql
from rollcall.openstack.repair.branches import Rule, Written, blank, branch, join, without_vms, written
from rollcall.openstack.repair.cinder.volumes import Volumes
from rollcall.openstack.repair.evidence import Evidence
from rollcall.openstack.repair.gone import Gone
from rollcall.openstack.repair.inputs import Inputs, reading, refusing_bad_values
from rollcall.openstack.repair.neutron import ovn, unread
from rollcall.openstack.repair.neutron.addresses import Addresses
from rollcall.openstack.repair.neutron.agents import Agents
from rollcall.openstack.repair.neutron.dhcp import compare_dhcp
from rollcall.openstack.repair.neutron.dhcp_options import repair_options
from rollcall.openstack.repair.neutron.groups import revocations
from rollcall.openstack.repair.neutron.isolation import require_isolation
from rollcall.openstack.repair.neutron.networks import Networks
from rollcall.openstack.repair.neutron.northbound.groups import Groups
from rollcall.openstack.repair.neutron.northbound.networks import OvnNetworks
from rollcall.openstack.repair.neutron.northbound.ports import OvnPorts
from rollcall.openstack.repair.neutron.northbound.routers import Routers
from rollcall.openstack.repair.neutron.ports import Ports
from rollcall.openstack.repair.neutron.routers import compare_routers
from rollcall.openstack.repair.neutron.scheduling import repair_schedules
from rollcall.openstack.repair.neutron.segments import Segments
from rollcall.openstack.repair.neutron.subnet_pools import withhold_prefixes
from rollcall.openstack.repair.neutron.tunnels import repair_tunnels
from rollcall.openstack.repair.nova.hosts import Hypervisors
from rollcall.openstack.repair.nova.locks import Locks
from rollcall.openstack.repair.nova.network_cache import cache_rules
from rollcall.openstack.repair.nova.order import order_cards, order_volumes
from rollcall.openstack.repair.nova.servers import Servers
from rollcall.openstack.repair.report import report_json, report_lines
from rollcall.openstack.repair.safe_values import give_safe_values
from rollcall.openstack.repair.unconfirmed import note_unconfirmed
from rollcall.openstack.repair.work import Topic, Work

SCRIPT, REPORT, GONE, UNDO = "repair.sql", "report.txt", "gone.txt", "restore-flags.sql"
VERIFIED = "verified.sql"
ENTRIES = "report.json"
RELEASE = "release-volumes.sql"
PREMISES = "-- Premises: "
TITLE = "Rollcall's repair of OpenStack"
_PUTTING_BACK = (
    "Puts back a project's security rules. Remove those that its owner has deleted since the dump. "
    "If a VM has started in one of the groups by now, also set the group's description, so that its host hears of it."
)


class Premises(msgspec.Struct):
    """What `verify` needs to know of a repair, and cannot see in its result."""

    isolated: list[str]  # The operator's words.
    behind: list[str]  # The hosts that may have been isolated since an earlier repair.
    index: int = 0  # The export's log position.


def write_repair(
    export: Path | Callable[[], Path],
    dumps: list[Path],
    out: Path,
    delete: Path | None = None,
    isolated: Collection[str] = (),
    *,
    lock_all: bool = False,
    northbound: Path | None = None,
) -> dict[str, int]:
    """Write the script and its report into the folder `out`, and count the report's entries under each heading.

    `export` may be a function that takes one. The other inputs are then read meanwhile.
    `dumps` show the databases that the script will be applied to: the backup the first time, and fresh ones later.
    `delete` is an earlier repair's list of what seems gone, as an operator has approved it.
    `isolated` are the hosts whose neutron agents the operator keeps from OpenStack's message bus.
    `lock_all` locks every VM in its owner's name, since the locks that are newer than the dump are lost.
    `northbound` is a copy of OVN's northbound database.
    """
    with reading(dumps, northbound) as inputs:
        return write_from(inputs, export, out, delete, isolated, lock_all=lock_all)


@uncollected()
def write_from(
    inputs: Inputs,
    export: Path | Callable[[], Path],
    out: Path,
    delete: Path | None = None,
    isolated: Collection[str] = (),
    *,
    lock_all: bool = False,
) -> dict[str, int]:
    """Do the same, with inputs whose reading has begun. Their copy of OVN is then still fit to verify by."""
    work = _begin(inputs, export() if callable(export) else export, delete)
    if is_large(work.databases.size):
        # The rules' objects end with the fork, which is far quicker than freeing each.
        with closing(Fork(partial(_compose, work, isolated, lock_all))) as fork:
            del work
            heap.trim()
            files, counts = fork.result()
    else:
        files, counts = _compose(work, isolated, lock_all)
        if inputs.northbound:
            inputs.northbound.forget()
    if delete and (out / GONE).exists() and delete.samefile(out / GONE):  # That one is the operator's now.
        del files[GONE]
    write_files(out, files)
    return counts


def _compose(work: Work, isolated: Collection[str], lock_all: bool) -> tuple[dict[str, Iterable[str]], dict[str, int]]:
    """Return each file's lines, and the counts."""
    evidence, gone = work.evidence, work.gone
    release = release_of(work.databases)
    work.findings[Topic.LOST] += work.databases.notes
    safeguards.require_current_agents(evidence)
    ovn.require_held_servers(work, isolated)
    safeguards.require_verification(work)
    safeguards.require_the_dumped_database(work)
    safeguards.advance_row_ids(work)
    hypervisors = Hypervisors(work)  # First, since it completes the list of what nobody sees.
    segments = Segments(work)
    segments.prepare()
    revocations.prepare(work)
    work.script.about("All of the rest happens, or none of it")
    work.script.add("START TRANSACTION")
    with refusing_bad_values():
        work.spent = _repair(work, hypervisors, Locks(work, lock_all=lock_all))
    unread.note_unread(work)
    note_unconfirmed(work)
    ovn.require_stopped_servers(work, isolated)
    require_isolation(work, isolated)
    work.findings[Topic.GONE] = gone.waiting
    for entry in gone.unused():
        work.note(Topic.LOST, f"{entry} is approved for deletion, but is not in this repair's list of what is gone.")
    work.script.about("The end")
    work.script.add("COMMIT")
    segments.tidy()

    position = f"generation {evidence.manifest.get('generation')}, log index {evidence.manifest.get('index')}"
    title = sql.one_line(f"{TITLE} {release}, from {position}")
    usage = f"Apply the {VERIFIED} that `rollcall verify` makes of this. Never use --force: an error must stop it."
    behind = {server.host for server in work.servers.values() if server.is_behind}
    premises = Premises(sorted(isolated), sorted(behind), msgspec.convert(evidence.manifest.get("index", 0), int))
    heading = [f"-- {title}", f"-- {usage}", PREMISES + msgspec.json.encode(premises).decode()]
    files: dict[str, Iterable[str]] = {REPORT: report_lines(work, title), ENTRIES: report_json(work, title)}
    files[GONE] = gone.lines()
    # Also if they are empty, or an earlier dump's values would pass for this one's.
    withheld = {f"{WITHHELD}/{file_stem(project)}.sql": each.script for project, each in work.withheld.items()}
    files[LISTED] = [listing({project: each.lines for project, each in work.withheld.items()})]
    for name, script, caution in (
        *((name, script, _PUTTING_BACK) for name, script in withheld.items()),
        (UNDO, work.undo, "Puts back the dump's values. Remove those that an owner may have changed since the dump."),
        (RELEASE, work.release, "Remove each volume that cinder's logs show to be transferred since the backup."),
    ):
        files[name] = [f"-- {title}", f"-- {caution}", *sql.SESSION, "START TRANSACTION;", *script.lines, "COMMIT;"]
    files[SCRIPT] = [*heading, *sql.SESSION, *work.script.lines]
    counts = {topic.value: len(work.findings[topic]) for topic in Topic if work.findings.get(topic)}
    return {name: list(lines) for name, lines in files.items()}, counts


def _begin(inputs: Inputs, export: Path, delete: Path | None) -> Work:
    evidence = Evidence(export)
    if delete and not evidence.hosts_whole:
        raise BadInput(
            "nothing can be marked deleted, because the list of hosts is not proven whole",
            code="hosts-not-whole",
            next_step="See `rollcall queue`. Once every host is listed, `rollcall roster confirm` says so.",
        )
    gone, databases = Gone(delete), inputs.hand_over()
    return Work(evidence, databases, gone, inputs.northbound.vouched_by(evidence) if inputs.northbound else None)


def _repair(work: Work, hypervisors: Hypervisors, locks: Locks) -> object:
    """What becomes of a port or an attachment depends on its VM's place. So the VMs are first only placed.

    It returns the rules' objects, since freeing those now would hold up the script."""
    with ExitStack() as stack:

        def begin(source: Work, *rules: Rule) -> list[Callable[[], Written]]:
            return [stack.enter_context(branch(source, rule)) for rule in rules]

        (records,) = begin(work, partial(_repair_records, hypervisors, locks))
        revision = safeguards.advance_revisions(work)
        servers = Servers(placed := without_vms(blank(work)), hypervisors, locks)
        servers.place()
        work.servers, work.deleted, work.restored = placed.servers, placed.deleted, placed.restored
        (storage,) = begin(work, _repair_volumes)
        own = blank(work)
        own.doubts, own.doubted_aside = placed.doubts, lambda: records()["doubts"]
        ports = _repair_ports(own, segments := Segments(own), revision)
        cards = begin(work, partial(order_cards, ports=ports), *cache_rules(work, ports))
        _withhold(own, segments, ports)
        for part in (records, lambda: written(own), *cards, storage):
            join(work, part())
    locks.repair(servers.rows)
    hypervisors.repair(servers.cell_ids)
    return ports, servers


def _repair_records(hypervisors: Hypervisors, locks: Locks, own: Work) -> None:
    Servers(without_vms(own), hypervisors, locks).repair()
    give_safe_values(own)


def _repair_volumes(work: Work) -> None:
    Volumes(work).repair()
    order_volumes(work)


def repair_neutron(work: Work, segments: Segments, revision: int) -> None:
    _withhold(work, segments, _repair_ports(work, segments, revision))


def _repair_ports(work: Work, segments: Segments, revision: int) -> Ports:
    segments.lift()
    if work.northbound:
        ports = _follow_ovn(work, OvnNetworks(work, revision, work.northbound, ovn.recording(work)))
    else:
        ports = _follow_hosts(work, revision)
    agents = Agents(work)
    agents.enable()
    repair_schedules(ports, agents)
    repair_tunnels(work, agents)
    return ports


def _withhold(work: Work, segments: Segments, ports: Ports) -> None:
    """It changes no port."""
    segments.withhold()
    compare_routers(work, ports.addresses)
    ports.addresses.withhold()
    withhold_prefixes(work, ports.networks)


def _follow_hosts(work: Work, revision: int) -> Ports:
    networks = Networks(work, revision)
    networks.repair()
    compare_dhcp(work, networks)
    repair_options(work, networks)
    addresses = Addresses(work, networks)
    addresses.lift()
    ports = Ports(work, networks, addresses)
    ports.repair()
    return ports


def _follow_ovn(work: Work, networks: OvnNetworks) -> Ports:
    networks.repair()
    addresses, groups = Addresses(work, networks), Groups(networks)
    addresses.lift()
    groups.add()
    ports = OvnPorts(networks, addresses)
    ports.repair()
    Routers(ports).repair()
    ports.delete_networks()
    groups.remove()
    work.script.about("neutron takes a revision without a resource for a deletion that it has yet to make in OVN")
    work.script.add(f"DELETE FROM {networks.sql.table('ovn_revision_numbers')} WHERE standard_attr_id IS NULL")
    return ports


def write_files(out: Path, files: dict[str, Iterable[str]]) -> None:
    """No file is replaced until all are on disk. The folder may hold the operator's own files too."""
    try:
        out.mkdir(parents=True, exist_ok=True)
        for path in (out / REPORT, out / ENTRIES, out / SCRIPT, out / UNDO, out / RELEASE):
            _check_ours(path)
        with tempfile.TemporaryDirectory(prefix=".rollcall-partial-", dir=out) as scratch:
            Path(scratch, WITHHELD).mkdir()
            for name, lines in files.items():
                with Path(scratch, name).open("w", encoding="utf-8", newline="\n") as file:
                    file.writelines(f"{line}\n" for line in lines)
                disk.sync(file.name)
                if (out / name).exists():
                    shutil.copymode(out / name, file.name)
            if SCRIPT in files:
                forget_verification(out)
                _clear_withheld(out / WITHHELD)
            for name in files:
                Path(scratch, name).replace(out / name)
        for folder in {(out / name).parent for name in files}:
            disk.sync(folder)
    except OSError as error:
        raise BadInput(f"cannot write {out}: {error}", code="write-failed") from error


def forget_verification(out: Path) -> None:
    for name in (VERDICT, VERIFIED):
        (out / name).unlink(missing_ok=True)


def _clear_withheld(folder: Path) -> None:
    """Delete an earlier repair's scripts, which would pass for this one's."""
    folder.mkdir(exist_ok=True)
    for path in folder.glob("*.sql"):
        with path.open("rb") as file:
            if TITLE.encode() in file.readline():
                path.unlink()


def _check_ours(path: Path) -> None:
    if path.exists():
        with path.open("rb") as file:
            if (head := file.read(len(TITLE) + 32)) and TITLE.encode() not in head:
                raise BadInput(f"{path} exists and is not from an earlier repair. Nothing was changed.")
