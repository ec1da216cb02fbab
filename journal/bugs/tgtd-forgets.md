# After tgtd restarted, a silent host's volume was given to a second VM

**Found by** an independent tester (a model), part: machines.

**How it showed.** A VM on a silent host had an iSCSI volume. tgtd restarted, the attachment read `absent`, and a provision attached the volume again. With a
target open to anyone and its client logged out, the attachment read `absent` with no restart.

**Cause.** The ledger waited only for a volume's present clients, trusting the storage node's list to be whole. tgtd keeps that list in memory, and
an open target names nobody.

**Fix.** tgt's volumes say `exports=volatile`. As for RBD, every hypervisor must then answer before an attachment is absent or the volume free.
Reusing RBD's `open-only` would also have stopped `plan leftovers` from removing tgt's exports. Noticing the restart was no option,
since the agent usually starts later.

**Test.** `test_a_volume_that_tgtd_has_forgotten_is_not_free_while_a_hypervisor_is_silent` in tests/machines/test_unread.py.

**Cost.** While any hypervisor is silent, no volume of a `tgt` source is given out.
