# A second machine took the place of a paused host, whose VMs then read `absent`

**Found by** an independent tester (a model), part: guards.

**How it showed.** A host's agent was paused for over 4 s. Another machine with its credentials connected, and its empty report ended all the host's rows.

**Cause.** Any new process passed for a restart once the old one was quiet, although its connection was still open.

**Fix.** A restart keeps the agent's memory and its *place*: the kernel's boot id and the inode of its credentials' folder, which it now sends in its hello. So if a process
with another place, or with neither, replaces one on an open connection, each VM that its first report lacks, with no cause,
opens a flight. It reads `moving` and keeps its addresses and volumes, until a host reports it or an operator abandons it.

The first attempt made such a process wait until the old connection had answered or ended. That protects for only 90 s, after which a silent connection is dropped. It also
failed two of the simulator's seeds (`tiny` 8 and `close` 10), where an agent lost its disk and its link, and the rebuild then waited longer than recovery may take.

The second asked only for the memory. Its tests passed and the tester's script did not: that copies the agent's whole folder, as cloning a machine does.

The third also doubted a process in the same place that had only lost its memory. A storm then left a deleted VM `moving`, since the old connection's
gateway had died before it could tell of the close.

That left a second machine that came after the first's connection had ended, since it says what the first would say after a reboot. So the place now has a third
part, the hardware: a digest of the board's UUID and the lowest burnt-in MAC. `/etc/machine-id` would not do, as a cloned disk takes it along. The ledger keeps the
place of each source's last report. Other hardware, or another folder under the same kernel, is another machine whether or not the connection was open, and the same
hardware after a reboot is not. Giving the newcomer a source of its own, as a clone, was dropped: after a changed card every VM there would read as a conflict.

**Test.** `tests/ledger/test_usurped_host.py`, `tests/ledger/test_lookalikes.py` and `tests/agent/test_place.py`.

The expected-to-fail test gave the first machine no place, which is also what an agent of 0.3.0 says just before its upgrade. Its successor gives both machines one.

**Cost.** What vanishes with no cause while the agent is down needs `abandon` if the board or the first card was changed meanwhile, or if the folder above the credentials was
made anew with no reboot. A quick reboot no longer needs it.

**What nothing tells.** Two machines that show neither a UUID nor a real card, or the same ones, pass for one once the first's connection has ended.
So does a second machine that follows an agent of 0.3.0.
