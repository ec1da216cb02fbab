# A `provision --request ID` from 0.3.0 made a second VM when it was repeated after the upgrade

**Found by** an independent tester (a model).

**How it showed.** 0.3.0 drew a random VM id for a request without `--vm`. Today's CLI derives one from the request's id, and promises one VM
however often it is run. The repeat therefore named another VM, and made it.

**Cause.** 0.3.0 kept no request id for a VM that it had made, only a digest of the terms with the VM's id.

**Fix.** If a request's VM id is the derived one and its id is unknown, the replica tries its terms with the id of each VM that 0.3.0 made.
On a match it answers `request-ambiguous`, names the VM and logs nothing. `--vm` with that VM then gives the first outcome.

**Not chosen.** The ids are in log entries that no snapshot covers yet. But replicas took their snapshots at different places, so their
ledgers would differ. Answering `created` would be a guess.

**Test.** `tests/outsider/test_upgraded_request_makes_one_vm.py`, on a folder that 0.3.0 wrote (set `ROLLCALL_ALL_ESTATES=1`).

**Cost.** On an upgraded store, a new `--request` with exactly the terms of an earlier VM needs a `--name` or a `--vm`. Each `--request` without `--vm` costs one more
read, and one digest for each VM of 0.3.0, in slices. The check ends once 90,000 newer VMs have pushed those records out.
