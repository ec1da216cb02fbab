# A host that had changed racks counted only in its old one while it answered

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** Follow the runbook: `enroll bundle --roster backup/hosts.csv`, `rebuild`, and `roster confirm hosts.csv` with every
host's present rack. For a host that was moved from r1 to r2 since the backup:

- A provision in a subnet of r2 did not call it. If it had taken the address since its last scan, the address was given out twice.
- If it was `unsure` of its addresses, the subnets of r2 stayed open.
- A VM of a subnet that reaches only r1 was created on it.

It needed no bundle and no roster. An agent that names no rack was in the backup's, even if whole cables showed it at the switch of r2.

**The promise.** 4 and 5, and the proof `roll-call` in docs/architecture.md.

**Cause.** The second [rule of evidence](../moved-hosts.md) doubted only a silent host's place. One that answered was taken to know its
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

## An old rack that is empty, a stale roster, and what the operator sees

A host that had left its rack empty could still get a VM of that rack, and so could one whose roster row was as stale as its setting. No command showed a dispute.

**Fix.** The leader chooses hosts by a stricter rule. A cable to another rack's switch is a dispute whatever the roster says, if the host's own rack's switch
leads to others. Without a roster row it is one too, unless the two racks seem to share the switch: the host's rack has none that has reported, and
other hosts of it use that one. A switch in a rack with no hypervisors, such as a core switch, disputes nothing by this second test. The ledger checks
a choice by the earlier rule, so a stored log means what it did. `rollcall hosts` describes each dispute, and the queue has one item for them.

**Cost.** A rack of one hypervisor that uses another rack's switch needs a roster file before a subnet of that rack alone takes VMs. So does a rack that uses another's
switch and has a machine of the kind `switch` itself. A host that is cabled only to the next rack, unlike
its neighbours, takes no VM of a subnet that reaches only one of the two.

**Why a rack of one needs a human.** Take a hypervisor whose setting says r2, which is cabled to the switch of r3, with no switch on record in r2.

| Evidence | It stands in r2, and borrows the switch | It has moved to r3 |
| --- | --- | --- |
| Its `rack` setting, and the backup's row | r2 | r2: the bundle copied it from the backup |
| The switch of r3 | Leads to it | Leads to it |
| Its cable before the loss | Unknown: a backup has no links | The same |
| Its VMs' addresses | In subnets of r2 | The same: they moved with it |

No report differs, so any rule either asks in the first story or makes a VM with no network in the second. In `tests/ledger/test_cables.py`, `rack_of_one`
and the case "it was its rack's only host" are one estate but for their names. The rule asks, which blocks only the making of VMs on that host in a subnet that
does not reach both racks. The two tests that use `rack_of_one` pin that and its remedy, and `test_beyond_evidence.py` expects the wish for no roster to fail.

**What remains.** A stale setting that no cable or roster row contradicts is believed, as `roster confirm` with no file says it may be. Several hosts that all left a rack
whose switch is gone too give the same reports as two racks that share a switch. They are called in both racks, but can get a VM of the old one. Refusing that would
make every cloud with shared switches wait for a roster file. `tests/ledger/test_beyond_evidence.py` shows it, and is expected to fail.

**No rule mends both open cases, or either without opening its twin.** For each number of hosts, "they borrow the switch" and "they moved with stale settings" give
the same backup, settings, cables and addresses, and need opposite answers. A rule only picks the numbers at which it asks. 0.3.0 never asked, and so made a VM with no
network for every such move. To ask for one host and not for several is a bet that a single move is common, and a rack of one rare. Further evidence was looked for:

| Evidence | The story that still matches |
| --- | --- |
| The backup lists no switch in the rack, so it borrowed one then | It borrowed one, and has moved since |
| The backup lists one, which is silent or retired, so the hosts have left | That switch has failed, and the hosts use the next rack's |
| The setting differs from the backup, so somebody has corrected it | The host has moved twice |
| It runs VMs in the rack's subnets | They moved with it. No agent reports whether a guest's traffic arrives |

**Tests.** `tests/outsider/test_bundle_keeps_old_rack.py`, `tests/outsider/test_cabled_host_not_called.py`, and
`test_a_host_that_answers_counts_where_it_could_be` with those after it in `tests/ledger/test_cables.py`.

## The bet is withdrawn

Asking for one host and not for several was a guess from a likeness, and it made a VM with no network whenever it lost. Now any cable to another rack's
switch is a dispute until a roster row answers it, a core switch's too. The guess at shared switches is deleted.

**Cost.** A cloud whose racks share switches needs one `roster confirm FILE`. Until then those hosts take no VM in a subnet of one rack alone, and
`attest --rack` and `retire --rack` leave them out. No cable crosses racks in the `larkspur` preset, so it pays nothing.

## A move that no cable shows

Only the new rack's switch was heard as a witness. But the old rack's switch shows the move too: it lists all its cables, and none leads to the host.

**Fix.** For a hypervisor that answers and has no cable, that is a dispute until a roster row gives its rack (`Cables._leaves_out`).
One that is silent [holds up every rack](../moved-hosts.md#what-remains).

**Cost.** A hypervisor whose cable a script with `whole_cables` misses takes no VM in a subnet of certain racks until `roster confirm FILE`.

**What no rule can see.** Where no switch lists all its cables, a stale setting gives the same reports as a true one. The operator's `roster confirm` is then the only evidence.

**Tests.** tests/ledger/test_moves_that_no_cable_shows.py. Both of its expected failures now pass.
