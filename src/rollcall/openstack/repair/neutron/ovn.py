"""Under OVN, neutron's server writes its records into the northbound database, and every host follows at once.

It does so as it starts, and again at each edit. So it must be held before a repair is written, and the repair can be
applied only once `verify` has compared its result with that database. See journal/bugs/nothing-fences-ovn.md.
"""

import shlex
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.aside import aside, size_of
from rollcall.backup.openstack.dump.databases import Databases
from rollcall.backup.openstack.dump.releases import release_of
from rollcall.model.errors import BadInput, Refused
from rollcall.model.machine import DEFAULT_DNS, NEUTRON_SERVERS, NO_DNS, SERVER_ROLE
from rollcall.openstack.ovn.copy import HOW_TO_COPY
from rollcall.openstack.ovn.recorded import Recorded
from rollcall.openstack.ovn.running import Running
from rollcall.openstack.repair.evidence import Evidence
from rollcall.openstack.repair.policy import Driver
from rollcall.openstack.repair.sql import one_line
from rollcall.openstack.repair.work import Topic, Work

OVN = "@ovn"  # Stands for every process of neutron's server, in a cloud whose northbound database is lost too.
_IF_LOST = f"Only if it is lost too, keep neutron's servers stopped, and give --isolated={OVN} in its place."


class Copy:
    """A copy of the northbound database, whose reading has begun."""

    def __init__(self, path: Path, running: Callable[[], Running]) -> None:
        self._path, self._reading = path, running
        self._running: Running | None = None

    def read(self) -> Running:
        self._running = self._running or self._reading()
        return self._running

    def vouched_by(self, evidence: Evidence) -> Running:
        """Returns what it has, if this export vouches for that."""
        return _vouched(evidence, self._path, self.read())

    def forget(self) -> None:
        """Has it read anew for its next user, since the last may have changed what it was given."""
        self._running, self._reading = None, partial(Running, self._path)


@contextmanager
def reading(copy: Path | Copy | None) -> Iterator[Copy | None]:
    """Begin to read any copy of the northbound database, unless that has begun."""
    if not isinstance(copy, Path):
        yield copy
        return
    with aside(partial(Running, copy), size_of(copy)) as running:
        yield Copy(copy, running)


def _vouched(evidence: Evidence, copy: Path, running: Running) -> Running:
    """The repair deletes what the copy lacks. So an agent must vouch for it, and it must have the ports that run."""
    readers = {host: fact for host, fact in evidence.hosts.items() if fact.as_reported("northbound")}
    if not any(fact.live and fact["northbound"] == running.digest for fact in readers.values()):
        raise Refused(
            f"no agent confirms that {copy} is OVN's northbound database as it is now",
            code="northbound-outdated",
            evidence=[
                one_line(f"{host} {'reads another' if fact.live else 'has not reported'}")
                for host, fact in sorted(readers.items())
            ],
            next_step=f"Have an agent with an `ovn` source report. {HOW_TO_COPY} {_IF_LOST}",
        )
    guests = (port for port in evidence.ports.values() if port.live and port["vm"] in evidence.vms)
    ports = {port["port"] for port in guests if evidence.vms[port["vm"]]["manager"] == "nova"}
    if len(lacking := ports - running.ports.keys()) * 2 > len(ports):
        raise Refused(
            f"{copy} lacks {len(lacking):,} of the {len(ports):,} ports that nova's VMs have",
            code="northbound-incomplete",
            evidence=list(map(one_line, sorted(lacking)[:20])),
            next_step=f"Point the `ovn` source at the database that this cloud uses, and copy that. {_IF_LOST}",
        )
    return running


def _servers(work: Work) -> set[str]:
    """A server that is stopped in good order removes its row, so a later dump may name none."""
    listed = {host for host, fact in work.evidence.hosts.items() if SERVER_ROLE in fact["roles"].split()}
    return listed.union(work.databases.one("neutron").column(schema.Server, "hostname")) - {schema.DECOYS_HOST}


def default_dns(work: Work) -> list[str] | None:
    """Return the DNS servers of a subnet that has none, or None unless the settings that agents can read agree."""
    servers = _servers(work)
    facts = (
        fact for host, fact in work.evidence.hosts.items() if fact.live and {host, fact["openstack_host"]} & servers
    )
    said = {fact.as_reported(DEFAULT_DNS) for fact in facts} - {""}
    return said.pop().removeprefix(NO_DNS).split() if len(said) == 1 else None


def recorded(databases: Databases) -> Recorded:
    """Return what neutron would write into OVN, if it had no default DNS servers."""
    return Recorded(databases.one("neutron"), release_of(databases))


def recording(work: Work) -> Recorded:
    """Return what neutron would write into OVN."""
    found = work.databases.take(recorded)
    found.use_default_dns(default_dns(work) or ())
    return found


def require_held_servers(work: Work, isolated: Collection[str]) -> None:
    """An operator's word counts for a host that no agent sees, and never against an agent's."""
    if Driver.OVN not in work.drivers:
        if work.northbound:
            raise BadInput("--northbound is for a cloud that uses OVN, and by its dump this one does not")
        return
    hosts = work.evidence.hosts
    unseen = {host: why for host, why in work.evidence.unseen(sorted(_servers(work))).items() if host not in isolated}
    running = [
        f"{host} runs {daemon}"
        for host, fact in sorted(hosts.items())
        for daemon in fact.as_reported("unheld").split()
        if fact.live and daemon in NEUTRON_SERVERS
    ]
    if running or unseen:
        options = shlex.join(f"--isolated={host}" for host in sorted(unseen))
        steps = ["Hold them with `rollcall plan hold`, or stop them."] * bool(running)
        steps += [
            "Start an agent on each unseen host, or `rollcall retire` one that is gone for good. Or keep it from OVN's "
            f"databases, and say so by adding {options}"
        ] * bool(unseen)
        raise Refused(
            "no repair is written, because neutron's servers are not held, and would change OVN by the dump's word",
            code="neutron-not-held",
            evidence=list(map(one_line, [*running, *(f"{host} {why}" for host, why in sorted(unseen.items()))])),
            next_step=one_line(" ".join(steps)),
        )


def require_stopped_servers(work: Work, isolated: Collection[str]) -> None:
    """Comes when every difference is known. Without the Open vSwitch agent, it is the server that would act on them."""
    if work.is_all_in_ovn:  # What the hosts alone left open has been taken from OVN, or `verify` will find it.
        work.findings.pop(Topic.KEEP_STOPPED, None)
    if work.northbound or Driver.OVN not in work.drivers or not (differences := work.findings.get(Topic.KEEP_STOPPED)):
        return
    if OVN not in isolated:
        raise Refused(
            "no repair is written, because neutron could change running networks through OVN as soon as it started",
            code="ovn-not-compared",
            evidence=list(map(one_line, differences)),
            next_step=f"Give OVN's northbound database with --northbound. {HOW_TO_COPY} {_IF_LOST}",
        )
    work.findings[Topic.OVN] = differences
    if Driver.OVS not in work.drivers:
        del work.findings[Topic.KEEP_STOPPED]
