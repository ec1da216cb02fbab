# After the repair, a hard reboot takes away a resized VM's CPU topology, or a rebuilt volume's guest agent

**Found by** an independent tester (a model), whose part was the connectors and the OpenStack repair.

**How it shows.** The VM is not locked, and the report has no warning.

| After the dump, the VM | At its next hard reboot |
| --- | --- |
| Is resized to a newer flavor with one socket of two cores | It has two sockets |
| Boots from a volume, and is rebuilt from an image with `hw_qemu_guest_agent=yes` | Its guest agent's channel is gone |
| Is made with a flavor of two cores, from an image that asks for two sockets (seen once, and in no test) | It has one socket |

**Promise.** docs/openstack.md: plain VMs are restored exactly, and a changed VM with an element that Rollcall does not know is locked.
[A newer VM keeps its topology](newer-vm-loses-its-topology.md).

**Cause.** `Servers._correct` writes a topology only for a rebuilt VM, although the agent reports the resized one's.
A VM on a volume names no image, so its rebuild is noticed only if its buses, cards or machine type change. Else its `features` are never compared with its record.
The agent leaves out a topology with one core for each socket, and the repair takes that for whatever the flavor gives.

**Test.** `test_a_hard_reboot_builds_the_same_machine` in tests/real/cloud/test_settings_shown.py. It passes for the same changes before the dump.
The quick tests are in tests/openstack/test_settings_shown.py.

**Fix.** A resized VM gets its topology too, and the agent reports every topology of more than one CPU. A domain that is newer than its launch is compared with its record
in what only an image or a flavor gives: a guest agent, a watchdog, a boot menu, a hidden hypervisor, and gained Hyper-V features or queues. A difference locks the VM.
Comparing all `features` would lock unchanged VMs after a hard reboot, since a host's settings add some. SPICE adds a channel, so the agent now reports `guest_agent`.

**Cost.** One more attribute on a VM with several CPUs, and one on a VM with a guest agent. An older agent reports neither.

**Topology and video card.** Any domain that is newer than its launch now gives its record these two, whether or not it seems rebuilt. One with NUMA nodes does not, since nova
chooses its topology by the host's threads.

**The rest.** Since 2025.2 a domain names the extra specs and image properties that it was built from, and the record gets those. For any release, the agent reports
the keyboard's bus, HPET, serial ports, video memory and an emulated architecture in `fittings`, and a domain that is newer than its launch gives its record these too.
Video memory beyond what the flavor is known to allow locks the VM, since nova would refuse to start it. Locking every hard rebooted VM on a volume cost too much.
A keyboard on USB that the record has and the domain lacks is no difference: nova records that bus only after the first start.

**In the lab.** The first run with the fix timed out on an overloaded machine, and reached no assertion. tests/real/cloud/test_settings_shown.py has since passed on Zed.
