# The volume of a VM on a dark host is given out, if the backup's attachment has no host

**Found by** an independent tester (a model), part: the operator's tools and the clients.

**How it shows.** attachments.csv has only its required columns, `volume` and `vm`, as a join table would. vms.csv puts the VM on a host that never
answers, and the storage node lists no export of the volume. The VM reads `unknown`, but its attachment reads `absent`. A provision in any open subnet
then gets the volume, with no word from an operator. With `host` in attachments.csv, the attachment reads `unknown` and the request is refused.

Likewise if ports.csv has no `host`, and the dark host lies outside the reach that agents state for the subnet. The VM's address then reads
`reserved`, and is given out after `release --all`.

**The promise.** Promises 4 and 5. docs/backups.md calls both columns optional.

**Cause.** `_parties` and `_unclaimed` in `ledger/verdicts.py`, and `_listed_hosts` in `ledger/absences.py`, waited for the host in the attachment's or
port's own row, and an empty one counted as having answered. They did not look up the VM's host, nor fall back on every hypervisor. By the code, a
current export to that host still protects the volume, and so does a source whose exports may hide clients.

**Fix.** `ledger/whereabouts.py` says once where the backup puts a thing: a port or attachment with no host is where its VM is. An attachment whose VM
neither the backup nor a report places waits until every hypervisor has answered once. That covers the row which an export writes for a pending
provision, which has no host and no VM row, and did read `absent` behind a dark host. The census tells such rows apart in `Likeness._whereabouts`.

The rule is turned on by `Notes.thorough`, which the first order, decision, request or roll call of this version sets. Earlier logs keep their meaning.

**Cost.** With a dark hypervisor, a volume whose listed attachment has no place at all is refused until that host answers or is retired.

**The other optional columns,** by reading. An empty `kind`, `rack`, `racks` or `registrar`, or an empty host of a VM or volume, already widens the wait. An empty
`shared` or `multiattach` is false. See also [a subnet's network](subnet-without-a-network.md) and [an address's host](export-forgets-an-addresses-host.md).
An address that no row ties to any host is still judged by its subnet's reach or registrar alone, like one given out after the backup.

**Tests.** `tests/outsider/test_attachment_without_a_host.py`, `tests/ledger/test_backup_gaps.py`, and `tests/ledger/test_likeness.py` with `gaps`.
