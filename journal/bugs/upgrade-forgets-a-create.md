# An upgrade from 0.5.0 forgets a create that is under way

**Found by** an independent tester (a model). Fixed.

**How it showed.** Under 0.5.0, a script had handed a create to its manager. The replicas were stopped for the upgrade, and the script then
gave up waiting and exited with 1. Replicas and agents were upgraded as the manual says. The request read `lapsed`, and a second request
was `created` with the same address on another host. Then the manager made the first VM, and two VMs ran with one address.
With the same steps and no change of release, the request stays `uncertain` and its rival is refused.

**The promise.** No address is given out twice. A `lapsed` request makes no VM. Through an upgrade, "a provision that was under way carries on".

**Cause.** An agent of 0.5.0 keeps no pending steps, and the new one tells nothing of the begun creates in `Memory.creates`.
The store knows that it gave leave, but `_keep_doubts` in `facts/eras.py` keeps only jobs that were `UNCERTAIN`, and this one was `ORDERED`.

**Fix.** The conversion in `formats/from_5.py` makes each job that had leave uncertain, just before the upgrade's cold start.

**Cost.** A create that had failed, unheard, needs `abandon` after the upgrade.

**Test.** tests/outsider/test_upgrade_forgets_a_create.py, which failed before.
