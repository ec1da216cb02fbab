# A script's `unsure` is dropped unless it is spelt exactly, so its VMs read `absent` and addresses are given out

**Found by** an independent tester (a model). Fixed.

**How it showed.** A hypervisor's script printed no VMs, and `"unsure": "vms,ports"` in its `hosts` row. The backup's VM on that host read `absent`, and a roll call
proved an address free for a new VM. `true`, `vm` and `VMs` do the same. With `vms ports` the VM is `unknown`, and the provision is refused.

**The promise.** Promise 4. docs/machines.md: "a bad row" makes the host blind, and what a source cannot read is a doubt.

**Cause.** `Script._rows` takes any text, and `topology.unsure_of` passes on a word that names no table. Only `cover/roll.py` notices the attribute, and keeps the cloud `open`.

**Fix.** model/doubts.py has the words. Any other in a script's `unsure` or `omits` makes its host blind, and so does `true` or a comma in `unseen`.
From an older agent, the store takes an unknown word of `unsure` for every table.

**Cost.** A script with such a slip must be corrected.

**Test.** tests/outsider/test_misspelt_doubt_is_dropped.py, with its control.
