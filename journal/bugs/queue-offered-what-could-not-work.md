# The queue printed commands that were refused, and fresh plans failed on rows that had not changed

**Found by** an independent tester (a model), part: guards.

The queue, the draft and the agent each worked out for themselves what a command would touch. Where they differed:

| It showed as | Cause | Fix |
| --- | --- | --- |
| `retire --rack H` for a cloned host H | An empty set of hosts passed for the whole of a rack | A clone's item names its host |
| `resolve --keep` for a silent side, a bare binding, or a volume on two nodes | The queue hid a command for only one of the draft's refusals | It hides it for any, and shows the refusal's advice |
| `plan conflicts --keep RULE` with nothing to draft | A class offered all its rules | It offers those that would end a conflict |
| "Attested as off", with no `attest`, while the subnet was blocked | A host that is heard from voids its attestation, but stayed on the list | Such a host is shown as silent, with the reason |
| `changed-since-approval` for every delete of a VM with a held address | The draft left out rows that are witnesses; the agent does not | The draft lists a port's rows in every role |
| The same `unplug` twice | One step for each row, though a step takes all of a port's rows | One step for each host and port |
| `volume-taken` for good after `retire` | An export counted as left over only once its client had answered | A retired client need not |

**Tests.** `tests/ledger/test_queue_commands.py` runs each command of each item, as printed, in eleven troubled clouds, and expects
the item to go. The last two rows are in `tests/ledger/test_grounds.py`.

**Already right.** The queue no longer offered `plan leftovers` for an RBD image that is merely open: both use `queries.leftovers`.

**Cost.** For a rule that ends no conflict of its class, the queue goes through all of them.

**A false pass.** Once each step was proven again, the script for a binding whose address a host holds passed, since the step lapsed.
But the draft and the queue still offered it, for ever, if the host's row was older than the binding. They now leave it out, and
also an export that an unfenced host could use.
