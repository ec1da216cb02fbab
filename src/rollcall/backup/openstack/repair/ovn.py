"""Under OVN, neutron's server writes its records into the northbound database, and every host follows at once.

It does so as it starts, and again at each edit. So it must be held before a repair is written, and stay stopped while
anything may differ. See journal/bugs/nothing-fences-ovn.md.
"""

import shlex
from collections.abc import Collection

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.repair.policy import Driver
from rollcall.backup.openstack.repair.sql import one_line
from rollcall.backup.openstack.repair.work import Topic, Work
from rollcall.model.errors import Refused
from rollcall.model.machine import NEUTRON_SERVERS, SERVER_ROLE

OVN = "@ovn"  # Stands for every process of neutron's server, for as long as its records may differ from OVN's.


def require_held_servers(work: Work, isolated: Collection[str]) -> None:
    """An operator's word counts for a host that no agent sees, and never against an agent's."""
    if Driver.OVN not in work.drivers:
        return
    hosts = work.evidence.hosts
    # A server that is stopped in good order removes its row, so a later dump may name none.
    servers = set(work.databases.one("neutron").column(schema.Server, "hostname"))
    servers |= {host for host, fact in hosts.items() if SERVER_ROLE in fact["roles"].split()}
    unseen = {host: why for host, why in work.evidence.unseen(sorted(servers)).items() if host not in isolated}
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
    if Driver.OVN not in work.drivers or not (differences := work.findings.get(Topic.KEEP_STOPPED)):
        return
    if OVN not in isolated:
        raise Refused(
            "no repair is written, because neutron could change running networks through OVN as soon as it started",
            code="ovn-not-compared",
            evidence=list(map(one_line, differences)),
            next_step="Copy OVN's northbound database, which neutron would overwrite. Keep neutron's servers from it "
            f"until you have made neutron's records agree with it, and say so by adding --isolated={OVN}",
        )
    work.findings[Topic.OVN] = differences
    if Driver.OVS not in work.drivers:
        del work.findings[Topic.KEEP_STOPPED]
