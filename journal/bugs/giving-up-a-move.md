# Giving up on the newcomer of a `replace` removes the sound replica too

Found by an independent tester (a model), whose part was the record through changes of members.

**How it shows.** Five real replicas. `rollcall replicas replace 4 --host HOST` names a machine that never starts, as after a typing
slip. `rollcall replicas remove 5`, which the manual gives to "give up on a newcomer", exits with 0 and says "Removed, and no longer needed: 4, 5".
Replica 4 worked throughout, and is out for good. Four voters are left, which survive one failure instead of two. With three
voters the same command is refused.

**The promise.** `replace` says that "a new one catches up and takes its vote", and that "until then replica 4 keeps its vote". The manual
also says that a removal cannot be taken back, but not that `replace` has already made one.

**Cause.** `Configuration.asked` does not tie a removal to the admission that came with it.

**Fix.** A request is refused if it drops a newcomer and leaves fewer of them than there are voters whose removal waits. It may name those
voters too. The refusal gives both ways on: `replace 5 --host HOST`, and `remove 4 5`.

**Cost.** A move can be redirected but not called off. Replica 4 keeps its vote meanwhile. Taking its removal back would need the site to
unlearn a signed document, and its set only grows.

**Test.** tests/outsider/test_giving_up_a_move.py, and `test_a_replica_loses_its_successor_only_to_another_or_by_name` in tests/log/test_members.py.
