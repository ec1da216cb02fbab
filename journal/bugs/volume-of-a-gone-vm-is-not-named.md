# A volume that was deleted with its VM was not named as gone

**Found by** [the oracle](../openstack-oracle.md), seed 2006. Fixed.

**How it showed.** The report listed it only among the detached volumes, which an operator releases. Its storage had it no more.

**Cause.** A volume counts as gone only if no record has it attached, and a VM that seems gone keeps its attachments until its deletion is approved.

**Fix.** The report names it among what no machine shows. It comes into `gone.txt` once its VM is deleted, as before. It costs nothing.

**Test.** The last in tests/openstack/test_unconfirmed.py.
