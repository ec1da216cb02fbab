# A witness whose disk had failed passed for having synced

**Found by** a model that read the code, after a lead in [the witnesses' design](../witnesses.md). Shown in one process only: two tries on real processes did not show it, probably since the next call soon makes the host unfit again. Fixed.

**How it showed.** An agent that cannot save answers a call all the same, as unfit, and the store does not count that as a sync. But once the host
was fit again, its old answer counted. A restarted agent said that it was fit before it had saved anything. So did one whose hung save, from before the call, ended.
A refusal of a chosen id could then be told with no trace on any agent's disk, and a restore would have passed unnoticed.

**Fix.** An agent's first report in each process waits for a sync of the store's position. A host is fit again only once a save holds every position that it was asked to sync.
Keeping a second round for each host in the store would have saved that sync, but not covered an answer that is sent just after the disk's trouble ends.

**Cost.** One sync for each start of an agent. If its disk hangs then, its first report is 15 s late.

**The same mistake elsewhere.** The second copies of the reservations and of the pending steps counted as written when they had failed. Each save now tries them again.
If the copy of the generation in /run could not be written, the older one went on vouching for restarts. Now the next start counts as a boot.

**Tests.** tests/agent/test_witness_with_a_bad_disk.py, and tests/agent/test_freshness.py for /run.
