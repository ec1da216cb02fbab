# The repair offered VMs and volumes for deletion that nothing had proven gone

Found by an independent tester (a model), part: machines.

## How it showed

On 0.3.0 a VM was marked deleted after it had moved to a host that was attested, skipped or retired. So were the volumes of a
backend that no agent read, once one of them had been retyped to a pool that was read. By 0.4.0 a deletion needed an approval, so
all four scripts passed. But three of the cases were still put on `gone.txt`, where an operator has nothing to doubt them by.
Only the attested host was really closed, by "off is not empty".

The opposite mistake: when Ceph named a skipped host as a client, all its VMs were locked.

## Cause

- The store proves absence among the hosts that it expects. It never hears of a skipped one, and the repair took its `absent`.
- "Is the VM's host alive?" was asked of the dump's host, not of the one that last reported it.
- A backend counted as read if any one of its volumes was found anywhere.

## Fix

- A hypervisor of the dump for which no agent was expected is a blind spot, like a silent one. Its own VMs stay untouched.
  A witness's word does not make it expected.
- The host that last reported the VM must be live. If none ever did and a host has been retired, the line in `gone.txt` says so.
  Listing nothing in that case was rejected: one dead host would bar every deletion for good.
- `backends.py` gives a backend the pool that has most of its volumes that were found. Nothing is listed while a backend has no such
  pool, or shares it with a backend of another name, since a missing volume may have been retyped to the unread one.

A first rule, "the pool belongs to the backend with most volumes in it", was dropped on paper: it calls every volume of a second
cinder-volume host on the same Ceph pool misplaced. The attachments' `connection_info` would name the pool exactly, but it holds
passwords, and is not read.

## Tests

`tests/openstack/test_differences.py`: the first five tests.

## Cost

With a skipped hypervisor, detached volumes and free segments stay withheld until it has an agent or is removed from nova. With an
unread backend, or two backends in one pool, deleted volumes must be removed through cinder. The pool is still inferred: a backend
whose only surviving volumes all moved to an otherwise empty pool passes for read.
