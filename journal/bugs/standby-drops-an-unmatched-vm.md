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

**Cost.** If a running card's only address is really detached, that night needs `--trust-backup`.

**Tests.** The last two in the same file. One takes away each tie between a guest and its address in turn, and then rebuilds and releases.

## More shapes, and two regressions

A second independent tester (a model) broke both fixes on real libvirt. Each had mended a shape, and looked at a row's key where it should have asked who may still use the address.

| Shape | Cause | Now |
| --- | --- | --- |
| The domain was made anew | A row that was seen deleted was never compared with the guests | It is |
| The dump gives the address to an earlier holder | Any port with a MAC kept it | Only the same port, or a reported one |
| The dump lists the address as free | Its key was there | It is carried over, or held, beside that row |
| The VM's row goes one night, and the address the next | Only ports of a listed or reported VM were checked | So is any port that a card is or may be |
| **Regression:** an honest backup lists the heir of a deleted VM's name and MAC | The old row was carried over too, and `match --all` preferred it | It is dropped if another port has its MAC |
| **Regression:** a stopped VM's address returns to the pool | The card's end was ignored, and the backup refused | It is taken |
| `readiness` left a VM that was made anew out of its count | It was seen deleted | It counts while it has a lookalike |

**Cost.** If nobody saw the deleted VM under its id, the heir's row may be the stale one. So its address stays held for the heir's port, until a backup gives it to another.
A further address that is really detached from a card that hides its addresses stays `reserved` in the same way.

**The last shape.** A card that kept one address of a family lost another if the dump gave that to a different port, or replaced it. An honest move or renumbering gives the same backup and the same reports,
so we first took the dump's word. But a backup can only add holds: the former address is now held in both worlds. That costs one address for each renumbering of a card that hides its own,
until the card goes or a backup gives the address to another. Logs of 0.6.0 replay under the old rule.

**Tests.** tests/standby/test_stale_dumps.py crosses four states of a guest with ten dumps. 24 of its first 34 cases failed before.
