# After the repair, a hard reboot takes away a resized VM's CPU topology, or a rebuilt volume's guest agent

**Found by** an independent tester (a model), whose part was the connectors and the OpenStack repair.

**How it shows.** The VM is not locked, and the report has no warning.

| After the dump, the VM | At its next hard reboot |
| --- | --- |
| Is resized to a newer flavor with one socket of two cores | It has two sockets |
| Boots from a volume, and is rebuilt from an image with `hw_qemu_guest_agent=yes` | Its guest agent's channel is gone |
| Is made with a flavor of two cores, from an image that asks for two sockets (seen once, and in no test) | It has one socket |

**Promise.** docs/openstack.md: plain VMs are restored exactly, and a changed VM with an element that Rollcall does not know is locked.
[A newer VM keeps its topology](bug-newer-vm-loses-its-topology.md).

**Cause.** `Servers._correct` writes a topology only for a rebuilt VM, although the agent reports the resized one's.
A VM on a volume names no image, so its rebuild is noticed only if its buses, cards or machine type change. Else its `features` are never compared with its record.
The agent leaves out a topology with one core for each socket, and the repair takes that for whatever the flavor gives.

**Test.** `test_a_hard_reboot_builds_the_same_machine` in tests/real/cloud/test_settings_shown.py. It passes for the same changes before the dump.
