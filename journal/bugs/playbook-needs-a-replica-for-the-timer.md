# The playbook stopped unless the nightly machine was a replica

**Found by** an independent tester (a model), with the manual's own inventory. Fixed.

**How it showed.** The first install ended with `'db1' is not in list`, before any replica had started.

**Cause.** The tasks that give a replica its folder were skipped on other machines. But Ansible works out a task's loop before its condition, and one loop needed the replica's number.
The test's nightly machine was a replica.

**Fix.** Those tasks are a file of their own, which only a new replica includes. So no later task there can meet a machine with no number.

**Test.** tests/real/deploy/test_playbook.py now has two nightly machines, of which one is no replica. It failed in the same way without the fix.
