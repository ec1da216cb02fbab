# A volume is given out on the word of a storage node that says it is unsure of attachments

Found by an independent tester (a model), whose part was 0.4.0's core: blocks that a bare majority holds, dying front
and API processes, and the rules of evidence. It breaks promise 4, 5 (volume attached twice).

**How it showed.** The node says `unsure = volumes attachments`, and lists the volume with no export. A silent
hypervisor has it attached to a VM that is newer than the backup. That attachment reads `unknown`, yet a provision with
the volume is `created`. Only an `exec` source says this today.

See tests/outsider/test_unsure_storage_gives_volume.py, which passes without the trigger (`ROLLCALL_CONTROL=1`).

**Cause.** `proofs.storage_node` takes the lack of an export as proof without looking at `topology.unsure`, although
`traces._unsure` and `verdicts._clients` treat such a node as silent.

**Fix.** A node that is unsure of attachments counts like one whose exports miss clients: every hypervisor must answer first.

**Cost.** Its volumes are refused while a hypervisor is silent.
