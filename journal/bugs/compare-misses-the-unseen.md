# `compare` passes a wrong holder of an unseen address, and any subnet that only the backup describes

**Fixed** before any release. It said "The database matches what runs", and `handback --backup` then released the daemons.

**Found by** an independent tester (a model), on real libvirt.

**How it shows.** docs/handback.md says that reserved addresses, and values that no machine shows, must be as the store has them. These reloads pass:

- A running guest's address, which no filter names, is on another customer's port.
- A subnet is a /23 for a /24, has lost its gateway or its pools, or is missing. On plain libvirt no agent describes a subnet, so this goes for all of them.

**Cause.** `comparison._unvouched` asks only whether a reserved address has a row. `_of_subnets` takes only reported and added subnets.

**Fix.** It compares both with what the store has on record.

**Tests.** `tests/handback/test_compare_unseen.py`.
