# The volume of a shelved VM, or of a VM on a skipped host, was given to a second VM

Found by an independent tester (a model), part: machines.

## How it showed

`provision --volume` answered `created`. Once the first VM started, two domains had the volume. On 0.4.0 the scripts passed only
until their rig confirmed a roster.

## Cause

The conversion leaves out VMs that no agent will see, and left out their attachments with them. Ceph shows no stopped client, so
nothing else named the volume. Their addresses were kept, but as plain reservations, which the queue then offered to release.

## Fix

Keeping the attachment would not help: it would read `absent` after one roll call. Making it `unknown` would keep the cloud from ever
being `complete`. So the conversion writes `held_for` on the volume and on the addresses. Such a volume is refused, and such an
address is released only by name. The hold ends if an agent reports the VM after all. An attachment that names no VM is held too.

## Tests

`tests/ledger/test_backup_doubts.py`, and the last two in `tests/openstack/test_whole_dumps.py`.

## Cost

If the shelved VM was deleted after the dump, Rollcall gives out its volume only once the backup is edited and replaced. A backup
that 0.3.0 converted has no `held_for`, so convert the dump again.
