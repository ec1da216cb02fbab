# Ending one volume's export cuts off the other volumes of its iSCSI target

**Found by** an independent tester (a model), part: plans on real machines.

**How it shows.** A tgt target serves two volumes as two units. A stopped VM has one of them. `plan leftovers` offers to stop serving
the other, unused one; `plan detach` of a second disk adds the same step. The plan names only that volume, and ends `done`.
The host is then off the target's access list, and the VM cannot start. cinder makes one target for each volume, so this takes
targets that were set up in another way. A running VM is safe, since its host is logged in.

**Promise.** 1: nothing live is reconfigured unless an operator approves it.

**Cause.** tgt keeps one access list for a whole target. `Targets._unexport` unbinds the client without looking at the target's other
`paths`. By the code, `export` has the same flaw: it admits the client to every unit.

**Fix.** The agent neither exports nor unexports through a target with several volumes. Such an export's row says `cannot=unexport`, and plans leave it out.

The same tester suspected that deleting a running VM on a target that is open to anyone fails at its `unexport`. It did: that export is only a
login, and has gone by then. Its row now says `cannot=unexport` too. `plan leftovers` closes the target afterwards.

**Cost.** Exports of a shared target stay until somebody changes them in tgt, and no new VM gets such a volume.

**Test.** tests/real/machines/test_target_with_two_units.py. With a target for each volume, the VM starts.
tests/real/machines/test_steps_keep_to_their_rows.py has the agent's refusals and the open target.
