# `verify` passes a wrong owner or volume type

**Found by** a developer (a model), as [a limit of `verify`](../verifying-both-ways.md). Fixed.

**How it showed.** With every volume given to another project after the repair, `verify` found no difference. A slip in a `--mend` file could do that.

**Cause.** `verify` had only the result and the machines. No machine shows a type, or a detached volume's owner, and an administrator may attach a volume to another project's VM.

**Fix.** verify/owners.py reads the scratch server before the script too. The project of a VM, volume or snapshot must be the dump's, or the one that its domain, VM or volume has.
A volume's type must be the dump's, or the default for a newer one. A volume that another project's VM has got since the dump must be held. Anything else is a difference.

**Dropped.** Comparing with the VM's project alone would refuse every volume that an administrator attached, and every VM that was moved to another project in SQL.

**Cost.** Four tables are read twice more; the time was not measured. A `--mend` that sets a volume's type, or an owner that no VM shows, now needs `--accept` too.

**Tests.** `test_so_is_a_wrong_owner_or_type` and the one after it, in tests/real/machines/test_verify_both_ways.py.
