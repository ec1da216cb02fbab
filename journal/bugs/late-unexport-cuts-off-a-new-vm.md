# An uncertain `unexport` later takes a volume from a VM that was created since

**Found by** an independent tester (a model). Open.

**How it showed.** A multi-attach volume had a leftover export to a host. The script of `plan leftovers` handed its `unexport` on and exited with 0,
so the plan ended `step-uncertain`. A VM with that volume was then `created` on that host. Its export was still there, so none was ordered.
Then the `unexport` took effect, and the running VM's volume was no longer served. The node carried out its orders in turn, and nothing else failed.
If the `unexport` takes effect before the request, the volume is exported again.

**The promise.** Nothing live is detached without an approval. An agent tells every store of an uncertain action until its result shows.

**Cause.** `of_step` in `model/pending.py` keeps no note of a leftover's removal, and `CHANGED` has no `unexport`. But a grant of a multi-attach volume
does rely on a leftover. By reading, a repeated chosen id relies on its own leftover binding in the same way, beside an uncertain `unbind`.

**A fix to try.** Keep those removals pending once they are uncertain. Let no grant use an export or a binding that one names.

**Test.** tests/outsider/test_late_unexport_cuts_off_a_new_vm.py
