# A host or VM that is unsure of its ports or VMs has their addresses read as free, and they are given out

Found by an independent tester (a model), whose part was 0.4.0's core: blocks that a bare majority holds, dying front
and API processes, and the rules of evidence. It breaks promise 4, 5 (address given twice).

**How it showed.** A hypervisor says `unsure = ports`, as the libvirt source does under OVN until its turn at the
southbound database. A port of the backup that it may hide reads `unknown`, but that port's address reads `reserved` and
its subnet `complete`. `release` frees it, and a provision gets it by `roll-call`. With `unsure = vms` the VM reads
`unknown`, but its port `absent`, with the same end. Beside a VM that is unsure of its ports, a port newer than the
backup reads `absent`, and its address is given out with no release. docs/machines.md says that what a source might hide
reads `unknown`. Shown with `exec` sources and a subnet with no registrar; libvirt was not run.

See tests/outsider/test_unsure_hides_addresses.py, which passes without the trigger (`ROLLCALL_CONTROL=1`).

**Cause.** `Cover.reach` and `absences.anywhere` count a host as silent only for the very table that it names, though a
hidden VM has ports, and a hidden port has addresses. `Scopes._hides_addresses` knows this of unsure VMs, but
`proofs.cover_proof` does not ask.

**Fix.** `unsure_of` adds the parts of what is named: ports, addresses and attachments for VMs, and addresses for ports. For ports and
addresses, cover also counts a host as missing if one of its VMs is unsure of its ports.

**Cost.** Such a host closes the subnets in its reach that have neither a registrar nor a seal, and no port reads `absent` meanwhile. Under OVN
that includes a hypervisor that has yet to read the southbound database.
