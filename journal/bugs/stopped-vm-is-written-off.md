# A stopped VM with no domain was written off

**Found by** an independent tester (a model), on real libvirt. Fixed for a VM that the backup has as stopped.

**How it showed.** CloudStack, oVirt and OpenNebula keep no domain for a stopped VM. It read `absent`, the queue offered `release --all`, and another customer got its address.
`compare` failed the right database, and the owner's report said "Gone".

**Cause.** A roll call was taken to prove a VM gone. It proves only that no host has a domain. [Volumes](../whose-volume.md) had been given this doubt, and nothing else had.

**Fix.** Such a VM and its ports read `reserved` (rules/moves/stopped.py). No release of "all" touches what it has, its bindings and exports are no traces or leftovers,
`diff` shows no change, and `compare` wants its rows as the store has them. A deletion that a host saw ends that, and so does `abandon`.

| Which VMs? | Why not |
| --- | --- |
| Only those on no host | OpenNebula keeps the host of one that is powered off |
| Every stopped one | In an estate, and under nova, a host does define its stopped VMs, so a deleted one would never read `absent` |
| All, unless some host shows a stopped VM | One verdict would depend on every other VM, and flip as they start. It is also wrong for two clouds in one backup |
| **Those on no host, or on one that `omits` them** | Every real hypervisor's agent says that. The backup takes it back with `keeps_domain`, as OpenStack's conversion does |

An agent could have left the word out beside nova. But then its row would change as nova starts and stops.

`unknown` lost as the state. Nothing would ever end it but a false `abandon`, and no such cloud would be `complete`.

**Cost.** Where a cloud does keep domains and its backup does not say so, each stopped VM that was deleted since needs `abandon`, or stays in the export.
A census looks at the backup's stopped VMs as columns, and judges singly only those that a host has named.

**What is left.** A VM that was running in the backup, and was stopped since, gives the same reports as a deleted one. It reads `absent`. Its addresses and volumes stay
`reserved` until they are released, and the queue's item says so.

**Tests.** tests/ledger/test_stopped_with_no_domain.py.

**Two more shapes**, found by an independent tester (a model).

- A cloud that undefines a domain at each stop had the VM written off and its volumes freed, because the agent reports an undefine as `deleted`. libvirt's source now says `omits=deletions`.
  The store then believes the deletion only with `keeps_domain`, of nova's VMs, or after a plan of its own. A script's `deleted` is still believed: it can ask its cloud.
  Having the agent give no cause instead lost, since each deletion would then be held as a possible flight. The plan's deletion is known from the record of deeds, since a plan that has ended keeps no steps.
- With no agent for storage, "every storage node has answered" was true of no nodes, so a kept VM's attachment read `absent`. Only libvirt's source said `omits=volumes`, and the rule for attachments did not ask.
  Now every hypervisor that lists no volumes says so. The volume reads `unknown`, and the attachment `reserved`.
