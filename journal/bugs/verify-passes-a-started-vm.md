# `verify` passed a running VM that nova then powered off

**Found by** an independent tester (a model). Fixed.

**How it showed.** A stopped VM was locked for a port that had left it. It was started before `verify`, which said nothing.

**Cause.** `verify` skipped every locked VM. Only `ERROR` stops nova's own tasks, and that lock does not set it.

**Fix.** A locked VM is skipped only if it is in `ERROR`, has no host, or differs by nothing but leftover ports and volumes. See also [what `verify` compares](../verifying-both-ways.md).

**Test.** tests/real/machines/test_verify_both_ways.py.

**Rerun.** The tester's script is right on real services. So is its control. `verify` has since come to refuse a repair that is older than a plan, so both now start the VM with `virsh`.
