# A new VM's eighth disk is on another kind of controller

**Found by** an independent tester (a model). Fixed.

**How it showed.** Its guest needed a second driver.

**Cause.** libvirt puts seven disks on a controller, and adds `lsilogic` ones.

**Fix.** The domain gets enough of its first model.

**Cost.** None.

**Tests.** tests/real/machines/test_only_what_was_asked.py. The tester's script `eighth_volume_on_lsi` and its control pass.
