# A trace that nobody can see

**Problem.** A VM that nobody saw deleted is absent only if it has left no trace. The ledger looked for traces among the rows
that it had, so a registrar or storage node that had never answered counted as having none. In a drill with one registrar cut
off, a VM between hosts read `absent` and its volume went to another VM. It was found by crossing 26 ways of dropping out of sight
with restarts and the operator's decisions (`tests/traps/test_more_nights.py`), and by `gap_behind_a_dead_registrar`.

| Option | Why not, or why |
| --- | --- |
| Every switch and storage node must answer before any VM is absent | One dark switch would hold up every deleted VM's volumes, in all racks |
| Wait for the VM's own witnesses, and make its addresses `unknown` | Volumes are spread over all storage nodes, so one dark rack would keep other racks' subnets from completing |
| **Wait for its own witnesses; its addresses read `reserved` but cannot be released** | Chosen. Nothing of it is given away, and no subnet's scope changes |

The first two were weighed on paper. The choice now holds only for VMs that no host saw go: see [copies-and-counts.md](copies-and-counts.md).

**Three wrong guesses.** Each let less evidence give a bolder answer.

- *A witness that has answered once needs no rule, because its last report stands.* That report may be older than the VM. In seeds
  20000527 and 20002491 of the simulator's `losses` profile, a VM was born and left with no cause while its registrar's report of the
  binding was still on its way, and it read `absent`. A witness must now have answered a call made after the VM left. A VM that was
  seen deleted waits for nobody. No answer counts from a witness that is `unsure` of its bindings, volumes or exports.
- *A volume is on the node that the backup names.* It may have moved to one that has never answered. A volume that no node reports now
  waits for every storage node. The cost: while one is dark, a VM whose volume was deleted with it is not `absent` either.
- *A silent switch lists nothing.* In seed 20002137 of `long`, a switch's list showed that a silent host had left its rack, so that
  host counted in every subnet. Then the switch fell silent, the host counted in its old rack only, and an address of its read
  `absent`. The last list now stands. A rack whose switch has never reported still blocks only what reaches it.
