# A create ran again if libvirt's log of its domain was deleted

**Found by** its own author (a model), as what [an earlier fix](create-outcome-guessed.md#under-libvirt) left.

**How it showed.** An agent is killed in a create, which goes on and starts the VM. Someone removes the VM and its log. The restarted agent makes the VM
a second time. Likewise a VM that had run, and had lost its log, read `unstarted` after libvirtd's restart, which lets an unsigned order start it.

**Cause.** No log, or a log with no run, was taken as proof that the domain never ran. Deleting, emptying and rotating a log all give that.

**Fix.** The proof is now something that is there. The agent begins the domain's log with a line of its own and syncs it, before it asks leave for
the first create. Only a log with that line and no run proves anything, and an order that is sent `again` never writes the line. So a create that died before
it did anything still goes on with no human, also if the agent's disk is empty, and anything else is `uncertain`. libvirt does not sync its log, so the
program that starts the VM does, or a power cut could keep the line and lose the run.

| Weighed | Why not |
| --- | --- |
| Write the line when the action begins | An agent that dies between leave and action would need `abandon` |
| A second mark, that the VM has run, in another folder | Losing both, as with a new system disk, would still make a second VM |

**Tests.** tests/real/machines/test_lost_log.py, and `test_the_machine_expects_only_a_first_create...` in tests/agent/test_outcomes.py.
`test_a_create_that_is_ordered_again_does_not_make_a_vm_that_has_run` now calls `expect` first, as the agent does.

**Cost.** Four more syncs for each create under libvirt, and a log of one line for a create that never begins. An interrupted create needs `abandon`
if the agent cannot write in libvirt's folder of logs, if QEMU is not the system's, or if an agent of 0.4.0 began it.
