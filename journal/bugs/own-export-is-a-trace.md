# The store takes its own export for a trace of a VM that it had proven absent, and so refuses the provision that made it

Found by an independent tester (a model), whose part was 0.4.0's core: blocks that a bare majority holds, dying front
and API processes, and the rules of evidence. It breaks promise 6 (and rule 6: a proven absence is undone).

**How it showed.** The backup has VM `old` with an address and a volume. It is gone, reads `absent`, and its address is
released. `provision --ip` and `--volume` with those two, as when making a lost VM again, exports the volume and is then
refused for good with `ip-taken`. The export stays, so the volume is refused too, `old` reads `unknown`, and the cloud
is no longer `complete`. With the volume alone the VM is made, but `old` turns `unknown` when that later VM is deleted
and its export is left. No fault is needed.

See tests/outsider/test_own_export_is_a_trace.py.

**Cause.** `traces.unexplained_exports` counts every export that no attachment explains, even one that the store itself
made after the proof of absence. `jobs._lost_address` then finds the address held by that trace, between the export and
the create.

**Fix.** Once a provision has exported its volume, only rows that are newer than the request count against its volume and its
address. So it is carried out. Checking a grant again at each step had first made this worse, and refused the volume alone too.

The ledger also notes each export that a provision makes of a volume that another VM once had, for as long as the export lasts. It is no trace of a VM that had left
before that request came (`traces.is_made_later`). It still is one of the new VM, and `plan leftovers` still offers it. Lists put such volumes' VMs to the rule one by one.

**Cost.** An entry for each such export.
