# A repair that is harmless even when Rollcall is wrong

## The problem

In the lab, a hypervisor was added after the dump and a VM was migrated to it. Nobody listed that host, so the VM read
`absent`, the repair marked it deleted, and nova destroyed the guest and its disk. Reading nova's, neutron's and cinder's
source then showed more of the same shape: a rescued VM lost its volumes, an encrypted volume came back as plain, and a
port got another tenant's trunk bridge. Two habits caused all of them. The repair acted on what it had *not* seen, and
it filled gaps with guesses.

Better witnesses make a wrong `absent` rarer. They cannot make it impossible, so the repair must not depend on them.

## Absence removes nothing

| Option | Outcome |
| --- | --- |
| Delete when the list of hosts is whole | Not enough: an operator confirms that list, and in this story is the one who has forgotten a host |
| A flag that approves every deletion | Not built. It would approve a list that nobody has read, and one that may differ from the last run's |
| A file that lists what seems gone, handed back with `--delete` | Chosen. Only what is both in the file and still gone is deleted |

The cost is that a VM which really was deleted shows as locked and in `ERROR`, and keeps its quota, until the second
step. A VM that only seems to have lost a port or a volume is locked but not put in `ERROR`: its power state is certain,
so nova's own tasks do it no harm.

Presence still moves things. If a volume is seen on another VM, keeping the old attachment would make a second writer at
the next hard reboot, so it ends without approval. The same holds for an address that the switch shows on another port.
The old owner's floating IP is then dissociated, since a router translates to the address and not to the port.

**Even an approved deletion spares the domain.** nova's `_running_deleted_instances` takes only rows whose `deleted_at`
is older than a timeout. We write the year 2200. Removing the row would also work, since nova leaves a domain that it has
never heard of alone, but that loses the record and touches a dozen tables with foreign keys.
`test_unlisted_unseen.py` makes every mistake in turn, and the guest keeps its process and its disk through two restarts
of nova. With `deleted_at` set to the present and nothing else changed, the same test loses the guest.

## Only what is understood

Agents name each element of a domain that a plain nova guest lacks. A list of *known dangers* was the alternative, but
the next danger is by definition not on it. The features matter only where the repair would write something: a pinned VM
that the dump describes, and that has not moved, needs nothing.

The plan was to leave every such record as the dump had it. For a VM that has certainly moved, that does harm. A neutron
agent that starts cuts off a port that is bound to another host. Binding only the port to the right host does not last:
nova's `_require_nw_info_update` has the old host bind it back. And a new VM that is left out has no ports at all. So
what is certain (the host, the plain ports) is written, and the VM is locked in `ERROR` so that nothing rebuilds it from
the rest. A later repair would find that record in its dump and take it for whole, so the reason is kept in the VM's
system metadata until an operator unlocks it. Where the place itself is in doubt, as in a conflict, nothing is written.

Pinned cores and cards cannot be held one by one without rebuilding nova's NUMA and PCI records, so the host is disabled.

A binding used to be copied from the last port on the same host. neutron itself computes it from the agent's
`configurations`, which are in the dump, so we now do the same. A recovered volume gets the default type and not its
neighbours', which may be an encrypted one.

## Firewall rules

A port made since the dump used to get its project's default group, which cut off whatever else it served.

| Option | Outcome |
| --- | --- |
| Turn port security off | Traffic flows, and so does everybody else's. Rejected |
| Leave the port out | A neutron agent that starts puts it on the dead VLAN, and no API can make a port with a given id. Rejected |
| Read the rules back from the switch's flows | Chosen. In the lab, every port has the same rule flows after the repair and an agent's restart as before |

A rule that names a group appears in the flows as that group's addresses. Reporting them all would grow with the square
of a project's size, so an agent reports the lowest 16 and whether the port is among the members. That is enough to find
the group in the dump. The port joins it only if all of that group's rules are among those seen, so a wrong match opens
no rule that the port lacked. Ports of the dump gain the address rules that were added since, too.

Not solved: the hybrid firewall keeps its rules in iptables, which no source reads. Such a port gets the default group,
its VM is locked, and the report's first list says to keep that host's agent stopped, which keeps the old rules in force.
This depends on the operator. So does a port that cannot be written at all, such as a new trunk.
