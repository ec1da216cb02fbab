# With `metadata.port` set, a running VM with no UUID in the backup reads `absent`

**Found by** an independent tester (a model), part: plain libvirt.

**How it shows.** vms.csv has no UUIDs, and a guest's metadata gives its port's true id. That port, with the backup's id and MAC, reads `live`. But the
backup's VM reads `absent`, the guest counts as new, and neither the queue nor `match --all` knows the pair. The cloud becomes `complete`
without that VM's id and columns. Guests with no such metadata were offered and joined. Seen on real libvirt, with a stopped guest.

**The promise.** docs/backups.md: after a likeness, such as a MAC, what the backup has reads `unknown` until you decide.

**Cause.** `Lookalikes.follow` looks only at ports whose id the backup lacks, so the best evidence is never weighed.

**Fix.** Every port of a VM that is joined to nothing is now weighed, by its MAC and by its id, whether or not that id is made up.

**Cost.** A port that has moved from a deleted VM to a newer one needs a `match`.

**Test.** In `tests/ledger/test_plain_hosting.py`: `test_a_vm_with_no_uuid_in_the_backup_is_not_absent_while_a_guest_has_its_port`.
