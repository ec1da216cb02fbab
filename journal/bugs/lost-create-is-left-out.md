# After a restore, the hand-back and `plan leftovers` overlook a create that may yet finish

**Found by** an independent tester (a model). Fixed.

**How it showed.** A create's script handed its order on and exited with 0. The store was restored from an earlier snapshot.
It learned of the create from the agent, and refused its address with `ip-taken`. Yet:

- `rollcall handback` said that provisioning had drained, and named no unsettled VM. Its export had no row for the address, so the database may give it out.
- `plan leftovers` offered to unbind the address and to stop serving the volume, with no warning. The VM would come up without either.

With a snapshot that has the request, the address is exported, the VM is named, and there are no leftovers.

**The promise.** An export never shows as free what an open provision holds. No plan removes a binding that a provision under way needs.
An agent tells every store of an uncertain action, so that no rival is given its address.

**Cause.** Only grants and starts ask `pending.creates`. `promised` in `queries/reservations.py`, `unsettled` in `rules/handing_back.py` and
`Promised` in `rules/grants/grounds.py` know only jobs and reservations. By reading, so does the queue's item on uncertain provisions.

**Fix.** All four now ask `pending.creates`, and so do `get` and `list`. `compare` wants the parts of any open provision in the database. Before, it passed one that lacked them.

**Cost.** The binding and the export stay until the VM appears or is abandoned, which the queue offers.

**Test.** tests/ledger/test_lost_create.py.
