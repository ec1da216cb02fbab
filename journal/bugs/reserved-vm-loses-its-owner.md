# A reserved VM on plain libvirt loses its request's project, name and ports

**Fixed.** Billing could not tell whose it was, and a port that existed read `absent`.

**Found by** an independent tester (a model), with the runbook on real libvirt.

**How it shows.** A script builds a reserved VM with the answer's UUID and MACs, on Linux bridges, whose cards have no place for a port's id.
The site has no `metadata` setting. The request is `created`, but:

- `get`, the feed and the export give the VM no project, and the domain's name. The customer's report does not list it.
- The feed lacks each address that no filter names, and `search` for that address finds nothing.
- The request's answer still names its ports, and `get port` calls them `absent`.

**Cause.** Blanks and made-up ids are filled in from the backup, but not from the request.

**Fix.** The store keeps what the last 100,000 reservations gave, and joins that to a VM's rows [as they come in](../made-up-ids.md), unless the backup has the VM or the card.
The backup's blanks are filled in when a row is read. Doing that here needed a third side in every list, diff and export. So the name and project go in
with the ids, marked `from_request`, and come out again with them when the backup changes.

**After a restore.** Once a VM was reported with all its parts, its host dropped the reservation's copy, and a store that was restored to before the request never learned the owner.
Now whichever host reports such a VM keeps a note of what the request gave, until a backup has the VM. The note follows a migration.
Keeping the reservation's own copy would have been simpler, but a restored store would then hold again the addresses that the VM has given up since.

**Cost.** A small note for each such VM. While any reservation is remembered, each changed report of a plain libvirt host makes the store list that host's VMs. That was not timed.

**Tests.** `tests/ledger/test_reserved_on_plain_libvirt.py`, `tests/ledger/test_forgotten_reservations.py`. The restore was not run on real libvirt.
