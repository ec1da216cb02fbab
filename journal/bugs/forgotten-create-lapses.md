# A request lapses though a forgotten create may yet make its VM

**Found by** an independent tester (a model). Fixed.

**How it showed.** A hypervisor's script has queued a create, which ends uncertain. The store is restored from before it, and that agent loses `state` and `credentials`.
The queue asked for `rollcall abandon HOST`, but a repeat was told `lapsed`, and a new request with the same UUID was granted on another host. The queued create then landed, and the VM ran on two hosts.

**Promise.** A request that is told `lapsed` makes no VM, and no VM id is given twice.

**Cause.** A [forgetful host](every-record-of-a-step-is-lost.md) held back addresses and volumes, but `repeats.may_have_a_vm` and `proofs._prove_vm_id` never asked `forgotten.creator`.

**Fix.** While there is such a hypervisor, each returns an obstacle that names `abandon HOST`. A request with no saved outcome stays `uncertain` unless its VM shows, and a VM id that a caller chose is refused.
A new request whose id has the present era, and which leaves the VM's id out, is served as before. A hypervisor under libvirt holds nothing back, since its create ends with its program.

| Narrower rule | Why it lost |
| --- | --- |
| Only in subnets that reach the host | A VM's id is the same in every subnet |
| Only requests that could be placed there | The lost history may have had other terms under that id, or another reach |
| Only if the witnesses cannot rule out a loss | A host that has just come back is given a VM with derived ids before any witness knows |

**Cost.** Those requests wait for the operator in all subnets, also after a mere power cut in which such a host lost both folders. Over the 24 seeds of tests/sim/test_needless.py, 45 of 141 plain requests are not granted, against 44 of 142.

**A first attempt was taken out,** because 15 of those seeds fail the progress check with the fix alone: the simulated operator said `abandon HOST` only after everything had come right. Two checks have learnt this ground, and no ceiling or time limit rose.

- The operator now also speaks within the same 40 s, but only once all else is right and nothing waits except requests that a lost history could have served. The host must be a scripted hypervisor that has truly lost a disk.
- A request with a caller's VM id counts as one "beside a forgetful host", if the faults alone show such a hypervisor. The ceilings hold without that too: 21 of 117 are then not granted, against 15 of 111.

The tests of forgotten addresses and volumes now leave the VM's id out. A random one would be refused for its own sake, and so hide their subject.

**Tests.** tests/sim/test_no_action_is_forgotten.py, for each kind of VM id and for copies with and without the request. tests/outsider/test_forgotten_create_lapses.py on real processes.
