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
hardware after a reboot is not.

Flights for what the newcomer lacked [missed too much](second-machine-with-definitions.md), so it now gets a source of its own. Another run of the kernel
also counts as another machine if either agent does not know its hardware.

**Test.** `tests/ledger/test_second_machine.py`, `tests/ledger/test_usurped_host.py`, `tests/ledger/test_lookalikes.py` and `tests/agent/test_place.py`.

The expected-to-fail test gave the first machine no place, which is also what an agent of 0.3.0 says just before its upgrade. Its successor gives both machines one.

**Cost.** One `retire --host` after a change of board or first card, or if the folder above the credentials is made anew with no reboot. A host whose
agent sees neither a UUID nor a real card needs it after every reboot.

**What nothing tells.** A copy of the whole disk on a machine that shows the same UUID and the same burnt-in MAC sends, byte for byte, what the first sends
after a reboot. A mark on the disk is copied with it, and one in memory is lost in a reboot. An older mark proves nothing either, since a host may come back
with an old disk. The only rule left is a command after every reboot of every host. Likewise, an agent of 0.3.0 names no place, so a second machine
that follows one looks like its upgrade. The first case is expected to fail in `tests/ledger/test_beyond_evidence.py`.

**Why the reports do not help.** For any rule, take the first machine itself in place of the second. Its agent is down for a reboot or an upgrade, and meanwhile its VMs
are deleted, or end with the reboot because they were transient. It then sends the second machine's hello and report, at the same moment, and the old connection
ends or hangs in the same way. There the VMs are gone, and promise 6 wants `absent` with no human. So a rule that is right for the clone asks an operator there.
Doubting only a report that lacks *all* of the VMs narrows nothing: that is what a reboot does to transient ones, and a copied disk brings the definitions along.
