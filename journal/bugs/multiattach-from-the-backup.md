# A volume that is no longer multi-attach was given to a second VM

**Found by** a developer (a model), from a limit that docs/machines.md listed.

**How it showed.** The backup calls a volume multi-attach. It has since been given another type, and one VM has it for itself. `rbd` and `tgt` cannot see
the flag, so the store took the backup's, skipped every check for a holder, and answered `created`.

**Promise.** 5: no single-attach volume is given out twice.

**Fix.** cinder changes the flag only while a volume is detached, and nova marks each disk of a multi-attach volume `shareable`. So one such attachment on a
reachable host bears the backup out. So does one of a VM that this store made, and one that the backup lists if its source describes no disks.
Without any, `proofs.doubt_of_sharing` requires the volume to be free, like any other. The planner asks that and `apply` does not, so older logs mean what they did.

**Cost.** Where storage cannot see the flag, the first VM of a multi-attach volume needs the proof of a single-attach one, and so waits for a dark rack.
A disk defined by hand without `<shareable/>` keeps others off its volume, and a script must report `shareable` for an attachment that is newer than the backup.

**Left open in 0.4.0,** and closed since by [whose-volume](../whose-volume.md). If the type changed and nobody has attached the volume since, no machine knows. It is then multi-attach again, as in the backup,
and is shared among the VMs that ask for it. Its reports are those of a volume that has not changed, which [must be shared](shared-rbd-volume-refused.md).
A test of that is expected to fail. An attachment made by hand between the reservation and the create is not noticed either.

**Test.** The four that follow `SHARED` in tests/ledger/test_backup_doubts.py. Two older tests there and in test_sick_agents.py gave a second VM a volume
whose holder bore nothing out. Their holders now do.
