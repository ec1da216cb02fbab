# The repair took a config drive for the root disk, renamed an ephemeral disk, and grew an encrypted volume

Found by an independent tester (a model), part: machines.

## How it showed

A newer VM that boots from a volume got `/dev/hda` as its root, on IDE, with no boot index, so it would not start again. One with
`disk.local` got a mapping, after which nova opens `disk.eph0`. An unchanged encrypted volume went from 1 to 2 GiB.

## Cause

The root was the domain's first disk, but nova lists local disks before volumes. nova uses `disk.local` only when no mapping names an
ephemeral disk. The agent rounds sizes up, and an encrypted image has a header.

## Fix

The root is the one disk that is first on its bus and is not a config drive, swap or ephemeral disk. With two such disks, or
none, the VM is locked. The repair works that out from the VM's list of disks and ignores the agent's `boot`, so it is right with
older agents too. Only `disk.ephN` is mapped, in the order of N. The agent gives `size_bytes` for an image that is not whole GiB, and up to
32 MiB over counts as a header. Going by the dump's `encryption_key_id` was not enough, since newer volumes have none.

Looking for the same mistake: a volume that a domain has only as a backing store, a copy's target or at its next boot is not mapped.

## Tests

`tests/openstack/test_differences.py`: the tests of the config drive, two roots, ephemeral disks and the header.

## Cost

A newer VM with both `vda` and `sda` as volumes is locked.
