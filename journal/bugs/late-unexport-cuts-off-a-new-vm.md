# An uncertain `unexport` later takes a volume from a VM that was created since

**Found by** an independent tester (a model). Fixed.

**How it showed.** A multi-attach volume had a leftover export to a host. The script of `plan leftovers` handed its `unexport` on and exited with 0,
so the plan ended `step-uncertain`. A VM with that volume was then `created` on that host. Its export was still there, so none was ordered.
Then the `unexport` took effect, and the running VM's volume was no longer served. The node carried out its orders in turn, and nothing else failed.
If the `unexport` takes effect before the request, the volume is exported again.

**The promise.** Nothing live is detached without an approval. An agent tells every store of an uncertain action until its result shows.

**Cause.** `of_step` in `model/pending.py` keeps no note of a leftover's removal, and `CHANGED` has no `unexport`. But a grant of a multi-attach volume
does rely on a leftover. By reading, a repeated chosen id relies on its own leftover binding in the same way, beside an uncertain `unbind`.

**Fix.** A leftover's removal is pending like any other action. No grant or start uses an export or an address that one names. See [pending actions](../pending-actions.md).

**Cost.** Meanwhile a request for that volume must name another host. Each leftover's removal is written to the agent's disk.

**Tests.** tests/outsider/test_late_unexport_cuts_off_a_new_vm.py and tests/sim/test_no_action_is_forgotten.py.
