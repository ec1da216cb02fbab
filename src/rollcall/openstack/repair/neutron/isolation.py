"""No repair is written while a neutron agent could act on it to a running VM's harm.

When neutron's Open vSwitch agent starts, it cuts off each port that the database lacks or binds elsewhere. No SQL can
prevent that for a port that is unseen, or cannot be written. See journal/bugs/restarted-neutron-agent.md.
"""

import shlex
from collections.abc import Collection

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.conversion import NETWORK_NODE_AGENTS
from rollcall.model.errors import Refused
from rollcall.openstack.repair.policy import Driver
from rollcall.openstack.repair.sql import one_line
from rollcall.openstack.repair.work import Topic, Work

UNLISTED = "@unlisted"  # Stands for every host that nobody has listed.
UNRESTORED = "@unrestored"  # For every host with a port or router that the repair cannot write as it runs.


def unseen_agents(work: Work) -> dict[str, str]:
    """The hosts on which one of neutron's agents may have wired something unseen, each with the reason."""
    agents = list(work.databases.one("neutron").rows(schema.Agent))
    evidence, unseen = work.evidence, {}
    if Driver.OVS in work.drivers:
        # A host that answers, and is only unsure of some VM, has shown the ports that run there.
        unseen = {host: "has not reported" for host in evidence.dark if not evidence.hosts[host].live}
        unseen |= dict.fromkeys(evidence.left_out, "has no agent")
        if not evidence.hosts_whole:
            unseen[UNLISTED] = "may exist, since the list of hosts is not proven whole; see `rollcall roster confirm`"
    # One of these would remove its newer routers and DHCP servers.
    return unseen | evidence.unseen(agent.host for agent in agents if agent.agent_type in NETWORK_NODE_AGENTS)


def require_isolation(work: Work, isolated: Collection[str]) -> None:
    """`isolated` are the hosts whose neutron agents, an operator says, cannot reach the message bus."""
    unseen = unseen_agents(work)
    risks = {host: [why] for host, why in unseen.items()}
    if ports := work.findings.get(Topic.KEEP_STOPPED):
        risks[UNRESTORED] = ports
    if exposed := sorted(risks.keys() - set(isolated)):
        options = one_line(shlex.join(f"--isolated={host}" for host in exposed))
        mend = "Have each unseen host report, or `rollcall retire` one that is gone for good, with its VMs. Or keep"
        raise Refused(
            "no repair is written, because neutron's agent on these hosts would cut off running VMs if it restarted",
            code="hosts-not-isolated",
            evidence=[one_line(f"{host} {why}") for host in exposed for why in risks[host]],
            next_step=f"{'Keep' if exposed == [UNRESTORED] else mend} these agents from OpenStack's message bus, by "
            f"disabling them, a firewall or a new password that they lack, and say so by adding {options}",
        )
    for host in sorted(unseen):
        work.note(Topic.ISOLATED, host)
