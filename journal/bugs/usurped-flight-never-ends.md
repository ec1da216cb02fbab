# A VM that turned up again on its usurped host stayed moving once it was deleted

**Found by** an independent tester (a model), part: the ledger's rules of evidence, leases, late requests and exports.

**How it showed.** A copy of a paused agent connected without its VM, which rightly read `moving`. The copy was stopped, the
first agent went on, and the VM read `live`. It was then seen to be deleted, but read `moving` and kept the cloud from
`complete`, until `abandon`. A quick reboot whose VMs start after the agent should do the same, but was not tried. This breaks
V18.

**Cause.** The doubt is kept as a migration with no id, and `flights._ends` lets only a stay on another host end one.

**Fix.** The ledger remembers which machine was displaced, and what it had. When that machine reports again, also beside the copy, those stays go on as if they had never
ended, and its own report says what became of each (`stays.resume` and `stays.settle`). A reboot of the same hardware opens no flight at all.

Letting any arrival on the same host end the flight was rejected: the copy could then start and delete its own twin of the VM, and the paused machine's would read `absent`.

**Test.** `tests/ledger/test_usurped_host.py`.

**Cost.** A record for each of a host's last eight displaced machines.
