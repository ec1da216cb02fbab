"""neutron's Open vSwitch, DHCP and L3 agents have no dry run. So the repair's own comparisons judge its result.

A second repair must find no reason to keep an agent stopped, and must leave as it is every table that a machine shows.
It infers no security group: the forward model compares what the repaired rows admit with each running port's flows.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from functools import cache, partial
from typing import NamedTuple

from rollcall.database.mysql.scratch import Scratch
from rollcall.openstack.repair import policy, sql
from rollcall.openstack.repair.neutron import unread
from rollcall.openstack.repair.neutron.isolation import UNRESTORED, unseen_agents
from rollcall.openstack.repair.neutron.segments import Segments
from rollcall.openstack.repair.nova.hosts import Hypervisors
from rollcall.openstack.repair.nova.locks import Locks
from rollcall.openstack.repair.nova.servers import Servers
from rollcall.openstack.repair.steps import repair_neutron
from rollcall.openstack.repair.work import Work

# What is withheld changes with the roll calls, and no agent acts on it.
_ALLOCATORS = (
    "ipamallocations",
    "subnetpoolprefixes",
    *(f"ml2_{kind}_allocations" for kind in ("vlan", "vxlan", "geneve", "gre")),
)
_SHOWN = {
    table
    for service, table, _, treatment in policy.entries()
    if service == "neutron" and isinstance(treatment, policy.Shown) and table not in _ALLOCATORS
}


class Difference(NamedTuple):
    line: str
    word: str | None = None  # With this after `--isolated`, the operator keeps from the bus whoever would act on it.
    hosts: Sequence[str] = ()  # Where those run.


def unlike_the_hosts(work: Work, scratch: Scratch, behind: Sequence[str]) -> Iterator[Difference]:
    """It changes the scratch server, so it comes last."""
    Servers(work, Hypervisors(work), Locks(work, lock_all=False)).repair()
    # No service has run on this repair's result, so its locks and its leap say nothing of what a host has missed.
    hosts_behind, work.leaps, work.is_verifying = set(behind), 2, True
    work.servers = {vm: replace(each, is_behind=each.host in hosts_behind) for vm, each in work.servers.items()}
    work.script = sql.Script()
    segments = Segments(work)
    segments.prepare()
    repair_neutron(work, segments, revision=0)
    unread.note_unread(work)
    yield from (Difference(f"{host}: it {why}", host, [host]) for host, why in sorted(unseen_agents(work).items()))
    hosts = cache(partial(neutrons_hosts, work))
    yield from (Difference(line, UNRESTORED, hosts(*where)) for line, where in work.stopped.items())
    neutron = work.writer(work.databases.one("neutron"))
    before = _rows(scratch, neutron)
    scratch.execute((f"{line}\n" for line in (*sql.SESSION, *work.script.lines)), "a second repair")
    after = _rows(scratch, neutron)
    yield from (Difference(f"{row}: the hosts have it, and neutron does not") for row in sorted(after - before))
    yield from (Difference(f"{row}: neutron has it, and the hosts do not") for row in sorted(before - after))


def neutrons_hosts(work: Work, host: str = "", daemon: str = "") -> list[str]:
    """The agents' names for what `Work.keep_stopped` was given."""
    facts = sorted(work.evidence.hosts.items())
    if host:
        return [name for name, fact in facts if host in (name, fact["openstack_host"])]
    daemons = {name: " ".join((fact["held"], fact["unheld"], fact["extensions"])) for name, fact in facts}
    return [name for name in daemons if (daemon or "neutron-") in daemons[name]]


def _rows(scratch: Scratch, neutron: sql.Writer) -> set[str]:
    rows = set()
    for table in _SHOWN:
        names, *lines = scratch.execute([f"SELECT * FROM {neutron.table(table)};"], table).rstrip("\n").split("\n")
        for line in lines:
            values = zip(names.split("\t"), line.split("\t"), strict=True)
            told = (f"{name}={value}" for name, value in values if name == "id" or name not in policy.BOOKKEEPING)
            rows.add(" ".join((table, *told)))
    return rows
