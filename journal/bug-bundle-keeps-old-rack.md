# A host that had changed racks counted only in its old one while it answered

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** Follow the runbook: `enroll bundle --roster backup/hosts.csv`, `rebuild`, and `roster confirm hosts.csv` with every
host's present rack. For a host that was moved from r1 to r2 since the backup:

- A provision in a subnet of r2 did not call it. If it had taken the address since its last scan, the address was given out twice.
- If it was `unsure` of its addresses, the subnets of r2 stayed open.
- A VM of a subnet that reaches only r1 was created on it.

It needed no bundle and no roster. An agent that names no rack was in the backup's, even if whole cables showed it at the switch of r2.

**The promise.** 4 and 5, and the proof `roll-call` in docs/architecture.md.

**Cause.** The second [rule of evidence](moved-hosts.md) doubted only a silent host's place. One that answered was taken to know its
rack, but that is a setting, which the bundle copies from the backup, or else the backup's own row.

**Fix.** `Cables.visitors` counts a host that answers in the roster's rack and in those that its switch serves. If nothing but the
backup places it, or its cable was pulled, it counts in every rack whose cables are not whole. `Cover` waits for those hosts and
calls them. `check_host` wants the subnet to reach every rack in `Cables.rival_racks` as well, and its refusal says what to mend.

| Option not taken | Why |
| --- | --- |
| Leave the rack out of the bundle | The backup's row then places the host just the same, and one that the backup lacks has no rack at all |
| Let the roster outrank the agent | The roster may be the older one: `rebuild --roster` is often given an old file, and hosts move after it is confirmed |
| Place no VM on a host whose switch is in another rack | Racks share switches, and such a cloud would need a roster file where it needs none today |

**Cost.** Racks that share a switch call each other's hosts for a provision with no registrar, until a roster file picks a rack for
each. That includes the old rack of a moved host, which calls the new one's. With no cables, no `rack` settings and no roster file, such a
provision calls everyone. A host in dispute takes no VM in a subnet of only one of its racks. No format changes.

**What remains.** `rollcall hosts` shows the rack on record, and the queue has no item for a dispute. A stale setting that no cable
or roster row contradicts is believed, as `roster confirm` with no file says it may be. A moved host whose old rack has no other cabled
hypervisor looks like one that shares a switch: it is called in both racks, but can get a VM of the old one.
`tests/ledger/test_beyond_evidence.py` shows that, and is expected to fail.

**Tests.** `tests/outsider/test_bundle_keeps_old_rack.py`, `tests/outsider/test_cabled_host_not_called.py`, and
`test_a_host_that_answers_counts_where_it_could_be` with those after it in `tests/ledger/test_cables.py`.
