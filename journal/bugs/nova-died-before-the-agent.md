# A VM that nova left with no domain reads absent, if its folder is on shared storage

**Found by** a developer (a model), while making agents check nova's folders whenever nova is not running free. Open.

**How it shows.** nova-compute dies in the moment of a hard reboot when the VM has no domain, and the agent starts afterwards. `instances_path` is on a file server.
The VM reads `absent`. On a local disk, or if the agent saw the domain go, its host is unsure.

**Cause.** On shared storage most folders with no domain here are other hosts' VMs, and nothing in a folder names its host.

**Weighed.** The doubt that a hold raises there ends only once nova has run for 11 minutes, so it would never end for a nova that is gone.
The store could tell, if one agent reported the folders' ids: a VM that has a folder and no host is not gone. That is not built.

**Test.** The last in tests/machines/test_unseen.py, expected to fail.
