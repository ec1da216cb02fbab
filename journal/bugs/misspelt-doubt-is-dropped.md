# A script's `unsure` is dropped unless it is spelt exactly, so its VMs read `absent` and addresses are given out

**Found by** an independent tester (a model). Open.

**How it showed.** A hypervisor's script printed no VMs, and `"unsure": "vms,ports"` in its `hosts` row. The backup's VM on that host read `absent`, and a roll call
proved an address free for a new VM. `true`, `vm` and `VMs` do the same. With `vms ports` the VM is `unknown`, and the provision is refused.

**The promise.** Promise 4. docs/machines.md: "a bad row" makes the host blind, and what a source cannot read is a doubt.

**Cause.** `Script._rows` takes any text, and `topology.unsure_of` passes on a word that names no table. Only `cover/roll.py` notices the attribute, and keeps the cloud `open`.

**A fix to try.** Let the agent be blind on a word that it does not know, in a row of `hosts` or `vms`. Let the store take such a word for every table.
By reading, `omits` and `unseen` drop unknown words too.

**Test.** tests/outsider/test_misspelt_doubt_is_dropped.py, with its control.
