# A guest under a monitor of another name is not seen

**Found by** a developer (a model), as a limit. Fixed.

**How it showed.** It raised no doubt.

**Cause.** Monitors went by a list of names.

**Fix.** Any process that has a virtual CPU of KVM open is a guest, whose cards and disks are in doubt. One that shares neither the host's network nor its name still
counts as another machine's.

**Cost.** On a host with KVM, each scan lists every process's open files. That was not measured.

**Tests.** tests/machines/test_harmless_actions.py, with a stand-in for the file, since the labs have no KVM.
