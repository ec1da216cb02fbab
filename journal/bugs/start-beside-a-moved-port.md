# A stopped VM is started beside the running VM that has taken over its port

**Found by** an independent tester (a model). Fixed.

**How it showed.** A port and its address had gone to another VM, which ran. The stopped VM that had them before still had them in its
definition. With no fault, `plan start` of that VM was drafted, approved and carried out, so two running guests had one address.
10e35fd7 refuses it with `may-be-in-use`. So does this version if the two ports have different ids.

**The promise.** A start is refused while another VM may be using one of its addresses.

**Cause.** `_is_rival` in `rules/grants/holders.py` passes over every row with the port id of the VM's own row, whichever VM has that port.
The earlier rule compared VMs.

**Fix.** `of_address` also asks every other VM that has the address's own port.

**Cost.** None known.

**Test.** tests/outsider/test_start_beside_a_moved_port.py
