# The repair gave an address to whoever had reported it last

Found by an independent tester (a model), part: machines. Four scripts.

## How it showed

A running guest and a stopped one claimed one address. The stopped one reported last and got it, and the running one was cut off.
A second fixed address was restored only if DHCP reported after the hypervisor. A stopped VM was left with no address, and an unseen
guest lost its lease, both in silence, because the dump gave the address to a port that had since been deleted.

## Cause

An export has one row for an address. The repair read that row as all that was known. And where it could not give an address to a
stopped VM, it said nothing.

## Fix

The manifest's `unshown` has the other reports on an address that is in conflict or only held by a hypervisor. An address in
conflict goes to the port that DHCP names, and any other running claimant gets an allowed pair and a lock. A port that cannot have
its address locks its VM. DHCP's word beats the dump's if no host reports the dump's port, so the stand-in takes the address.

A further file in the archive was rejected, since 0.3.0's client refuses a member that it does not know. Asking `explain` for each
address would mix log positions.

## Tests

`tests/openstack/test_differences.py`: the tests of the conflict, DHCP's word, the stopped VM and the unseen guest.
`tests/ledger/test_unshown.py`.

## Cost

An export makes one more pass over the held addresses and the exports, and judges each doubtful address alone. That has not been timed.
The stopped VM is locked and listed, not restored: DHCP's word on a `live` address is still not in the export.
