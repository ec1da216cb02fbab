# A VM that nova left with no domain reads absent, if its folder is on shared storage

**Found by** a developer (a model), while making agents check nova's folders whenever nova is not running free.

**How it shows.** nova-compute dies in the moment of a hard reboot when the VM has no domain, and the agent starts afterwards. `instances_path` is on a file server.
The VM reads `absent`. On a local disk, or if the agent saw the domain go, its host is unsure.

**Cause.** On shared storage most folders with no domain here are other hosts' VMs, and nothing in a folder names its host.

**Fix.** Only the store knows which VMs no host has. So where nova is dead and the agent may have missed a hard reboot, its host row lists the shared `folders`.
A VM that has one and that nobody reports reads `unknown`, with its ports, addresses and attachments, and the queue names it. That ends when it has a domain, or no folder.

| Other option | Why not |
| --- | --- |
| The host is unsure, as under a hold | That ends only once nova has run for 11 minutes, so never for a nova that is gone |
| The agent decides, by libvirt's log of each domain that ran here | A cold migration or an evacuation ends the log just like a hard reboot, and logs are rotated |
| One agent lists the folders for all | Nothing tells which hosts share a mount, and that one may be silent |

**Cost.** Fourteen bytes for each folder in the row of each host that shares it: the first twelve digits of the UUID. With 20,000 folders, one deleted VM in 14 billion matches one by chance.
Beyond that many, or if the folders cannot be listed, the host is unsure. The cloud is not `complete` beside such a VM.

**Tests.** The last in tests/machines/test_unseen.py, and with a real agent tests/real/machines/test_shared_folders.py. The first test expected the agent alone to find the folder, which it cannot.
