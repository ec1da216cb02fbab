# Three smaller faults in reading a hypervisor's guests

**Found by** an independent tester (a model), as leads. A developer (a model) confirmed them.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Hundreds of stopped VMs on a healthy file server left their host unsure | Each header took a process, or three if root was denied, out of 2.5 s for all | One `header_reader` serves a whole scan |
| The volume under a stopped VM's qcow, QED or VMDK file, or in a VMDK's extent, was not held | Only qcow2 headers were read | Those are read too |
| After `unplug` of a VM's only listed port, a card with no device passed for that port | One listed port and one card were taken to match, but nova's list keeps the port | The note of the unplug has the card's MAC |

Reading 500 headers, on 32 cores at a load average of 170:

| | Before | After |
| --- | --- | --- |
| Through bindfs | 3.7 s | 0.16 s |
| As the owner, on a local disk | 11.7 s | 0.22 s |

A child for each denied read took 2.6 s, so each owner's child stays for the scan.

**Cost.** A Python process in each scan that reads a header there. Reads are still one after another, so a server that takes over 5 ms for each of 500 raises the doubt.

**Test.** tests/machines/test_links.py, the last in tests/machines/test_domains.py, and test_file_servers.py and test_many_mounts.py in tests/real/machines.
