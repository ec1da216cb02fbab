"""No repair is written while an unseen hypervisor could act on it.

When neutron's Open vSwitch agent starts, it cuts off each port that the database lacks or binds elsewhere. Only the
host knows its newer ports, so no SQL can prevent that. See journal/bug-restarted-neutron-agent.md.
"""

import shlex
from collections.abc import Collection

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.conversion import OVS_AGENT
from rollcall.backup.openstack.sql import one_line
from rollcall.backup.openstack.work import Topic, Work
from rollcall.model.errors import Refused

UNLISTED = "@unlisted"  # Stands for every host that nobody has listed.


def require_isolation(work: Work, isolated: Collection[str]) -> None:
    """`isolated` are the hosts that an operator says cannot reach the message bus."""
    if not any(agent.agent_type == OVS_AGENT for agent in work.databases.one("neutron").rows(schema.Agent)):
        return
    evidence = work.evidence
    # A host that answers, and is only unsure of some VM, has shown the ports that run there.
    unseen = {host: "has not reported" for host in evidence.dark if not evidence.hosts[host].live}
    unseen |= dict.fromkeys(evidence.left_out, "has no agent")
    if not evidence.hosts_whole:
        unseen[UNLISTED] = "may exist, since the list of hosts is not proven whole; see `rollcall roster confirm`"
    if exposed := sorted(unseen.keys() - set(isolated)):
        options = one_line(shlex.join(f"--isolated={host}" for host in exposed))
        raise Refused(
            "no repair is written, because neutron's agent on an unseen host would cut off running VMs if it restarted",
            code="hosts-not-isolated",
            evidence=[f"{one_line(host)} {unseen[host]}" for host in exposed],
            next_step="Have each host report, or `rollcall retire` one that is gone or is no hypervisor. Or keep them "
            "from OpenStack's message bus until a later repair, by a firewall or by a new password that they lack, "
            f"and say so by adding {options}",
        )
    for host in sorted(unseen):
        work.note(Topic.ISOLATED, host)
