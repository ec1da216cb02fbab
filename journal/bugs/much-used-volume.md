# A provision of a volume with thousands of former holders stalled every leader

**Found by** an independent tester (a model), part: ledger.

**How it showed.** 4,000 VMs had used a volume in turn. A provision named it, and no other request got an answer for 45 s.

**Cause.** Each former holder was judged, at every look of the planner and again inside `apply`. Under a profiler that took 0.2 s a look for 1,000 holders that were
detached. If they had vanished with no cause it took 3.3 s, since each verdict read all the volume's attachments.

**Fix.** `former_holders.to_judge` picks those of which something else is known: a current row, a flight, a trace, a doubt, or the backup. Of the rest, the
last to end in each way stands for all. The search for a latecomer's export now reads the attachments only if there is an export.

**A second bug, found by this test.** A provision checks its volume again after exporting it. That export has no user yet, so it passed for a trace of any former holder
that had vanished with no cause, as every VM deleted before the rebuild has. The provision was refused, and left its export. After its own export, a provision now judges only
holders of which there is news.

**Test.** `tests/ledger/test_much_used_volume.py`.

**Cost.** A volume with over 32 former holders needs the search for traces to be up to date. That still looks once at each of them when the volume's rows have changed.
