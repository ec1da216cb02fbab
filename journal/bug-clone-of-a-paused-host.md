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

**Test.** `tests/ledger/test_lookalikes.py` and `tests/agent/test_place.py`.

**Cost.** A VM that vanishes with no cause needs `abandon` if its host, within 90 s of falling silent, comes back rebooted or reinstalled.

**Still open.** Once the first machine's connection has ended, a second says just what the first would say after a reboot.
`test_a_copy_of_a_disconnected_agent_does_not_prove_its_vms_gone` is expected to fail. An identity of the hardware in the hello would tell most apart. That was not built:
it needs a source that survives a reinstall and differs between cloned VMs, and a command for a replaced board.
