# On a stopped VM that Rollcall made, a disk's serial hides its volume

**Found by** an independent tester (a model), part: the agent, clients and connectors.

**How it shows.** A stopped VM that Rollcall made has gained an RBD disk whose serial is another UUID than its image's,
as after cinder has migrated a volume. The image is given to a second VM, and both then have it open. On any other VM it
is refused. This breaks promise 5.

**Cause.** `rows._add_created_vm` reports `disk.volume` alone, and lacks the `alias_of` row that `_add_vm` adds for
`stored_as`.

**Test.** tests/real/machines/test_created_vm_serial.py. With `ROLLCALL_CONTROL=1` it leaves out the trigger, and
passes.

**Fix.** With [the saved volume](created-vm-saved-volume.md), which has the same cause.
