# A standby dropped the only record of a guest that was not matched yet

**Found by** an independent tester (a model), on real libvirt. Fixed.

**How it showed.** The database had no UUIDs, so a running guest was only a lookalike of its row. The nightly job dumped an older copy, which lacked that VM.
The standby took it, and after the rebuild the guest's address went to a new VM. After `match --all` the same backup was refused.

**The promise.** 5, and docs/standby.md.

**Cause.** The [check of a next backup](standby-takes-backup-without-addresses.md) counted a VM as running only if it was reported under the backup's id.

**Fix.** It now asks the same finder of lookalikes as a rebuild does, which has moved to facts/backup for that. A dropped VM or port that a guest or a card may be is
carried over, with its ports, addresses, attachments and subnets. That ends when the guest goes, or is matched to another row or as new.

**What lost.** Refusing the backup. A newer guest may only have inherited a deleted VM's MAC or name, and that would stop the standby on an ordinary night.

**Cost.** A VM with neither UUID nor MAC on record may be any unmatched guest. So each one that is deleted stays until a night on which every guest is matched.
On a night that drops a VM which no agent has reported, the replicas index the backup's traits once more.

**Tests.** `test_so_does_what_may_run_under_an_id_that_is_not_matched_yet` in tests/standby/test_backups_that_pass.py. Eight cases failed before.

## An address that loses its port

The same tester found a second way. The backup kept every address's row, but ips.csv had lost its `port` column, or ports.csv the row of a running card.
Only keys were compared, so it was taken, and `release --all` then freed the addresses of four running guests of four.

**Fix.** An address counts as kept only if its port still leads to a card: by a row with a VM or a MAC, or by an id that a host reports as its own.
A VM's last address of a family that is not kept so keeps the backup out, as if its row were gone. Any lesser loss, such as a port's MAC or a VM's UUID, leaves a lookalike, which holds the address.

**Cost.** If a running card's only address is really detached, that night needs `--trust-backup`. A port's further address that the database lists with no port is believed.

**Tests.** The last two in the same file. One takes away each tie between a guest and its address in turn, and then rebuilds and releases.
