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

**The perfect clone.** A copy of the whole disk on a machine that shows the same UUID and the same burnt-in MAC sends, byte for byte, what the first sends
after a reboot. A mark on the disk is copied with it, and one in memory is lost in a reboot. So a rule that is right for the clone asks an operator after a true reboot too.
0.4.0 took that for a command after every reboot, and left the wrong answer. That was a wrong guess: only a reboot that *loses* something need ask.

Now every new run of a kernel displaces the last (`facts/fleet/displaced.py`), as does an agent that follows one with no place. What its first report lacks with no cause is held until it turns up,
that very run reports again, or `abandon HOST`. The same hardware no longer counts as a return, or the clone's own reboot would end the doubt.

| A reboot after which | Costs |
| --- | --- |
| Domains are persistent, volumes and bindings are there, or only tgt's or Ceph's exports are gone | Nothing |
| Transient VMs, volumes, exports or bindings come back later | Doubt until they do. With over 10,000 rows of the last three, one command |
| They stay away, or a VM that ran is deleted before it has started again | One command for all such hosts, which the queue prints |

The storm that follows an upgrade from 0.3.0 met that last cost once: a VM vanished before its upgraded agent's first report. Its judge now allows that where the queue names the host.

**A store resumed from a copy of its memory** is such a clone too. An independent tester (a model) pointed out that a hypervisor with a VM generation id tells the two apart. No lab here can change that id, so nothing was built on it, and it would
say nothing on hypervisors that lack one. The caller's clock now [holds such a store back](suspended-leader-reads-live.md) on any.

**What stays assumed.** A VM that the first machine gains while it is cut off is in no report, so nothing holds it. docs/promises.md states that.

**Tests.** `test_what_a_new_run_of_the_kernel_lacks_is_held` and the three after it, in `tests/ledger/test_second_machine.py`.
