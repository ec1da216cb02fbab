# A guest under a monitor of another name is not seen

**Found by** a developer (a model), as a limit. Fixed.

**How it showed.** It raised no doubt.

**Cause.** Monitors went by a list of names.

**Fix.** Any process that has a virtual CPU of KVM open is a guest, whose cards and disks are in doubt.

**In a container** that shares nothing with the host, such a guest makes the host unsure until the container has an agent. It is not reported, since it would read as a second copy whenever that agent restarts.

So does a known monitor without KVM. That first needed [a sign of a container](gaps-around-old-daemons.md), which namespaces made by hand lack.
tests/machines/test_known_gaps.py has these cases.

**Cost.** On a host with KVM, each scan lists every process's open files. That was not measured.

**Tests.** tests/machines/test_harmless_actions.py, with a stand-in for the file, since the labs have no KVM.
