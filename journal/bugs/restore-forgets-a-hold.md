# After a restore, a hand-back leaves daemons held and names none

**Fixed:** an agent reports that its script can hold, and every such host is released, whatever the store remembers.

**Found by** an independent tester (a model).

**How it shows.** A plan has scripts hold their daemons. The store is then restored from a copy made before that.
`handback` exits 0 and returns to standby. It has released nothing, and `left` is empty.

**Cause.** Only the store remembers where a script holds daemons (`handback.note_step`).

**Test.** `tests/outsider/test_daemons_of_a_script.py`.
