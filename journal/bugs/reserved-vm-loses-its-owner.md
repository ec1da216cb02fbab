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

**Limit.** Once a VM is reported with all its parts, its host drops the reservation's copy. A store that is then restored to before the request learns the owner only from a repeat, or from a backup.

**Tests.** `tests/ledger/test_reserved_on_plain_libvirt.py`.

**Still open.** That limit has an expected failure in tests/ledger/test_forgotten_reservations.py.
