# Giving up on the newcomer of a `replace` removes the sound replica too

Found by an independent tester (a model), whose part was the record through changes of members. Open.

**How it shows.** Five real replicas. `rollcall replicas replace 4 --host HOST` names a machine that never starts, as after a typing
slip. `rollcall replicas remove 5`, which the manual gives to "give up on a newcomer", exits with 0 and says "Removed, and no longer needed: 4, 5".
Replica 4 worked throughout, and is out for good. Four voters are left, which survive one failure instead of two. With three
voters the same command is refused.

**The promise.** `replace` says that "a new one catches up and takes its vote", and that "until then replica 4 keeps its vote". The manual
also says that a removal cannot be taken back, but not that `replace` has already made one.

**Cause.** `Configuration.asked` does not tie a removal to the admission that came with it.

**Test.** tests/outsider/test_giving_up_a_move.py, which passes without the trigger (`ROLLCALL_CONTROL=1`).
