# An approved unplug of a trunk's subport removes the VM's own card

**Found by** an independent tester (a model), part: plans on real machines.

**How it shows.** A subport has its trunk parent's MAC, as neutron's manual advises. Two hosts report the subport, and
`resolve port SUBPORT --keep hv2` is approved. Its one step names only the subport. On hv1 the parent's card, which reads `live` and is
in no conflict, is removed from the VM's definition, and the running guest is asked to give it up. The subport's patch ports stay.

**Promise.** 1: nothing live is reconfigured unless an operator approves it.

**Cause.** A subport has no card. `calls._test_for_card` looks at the port's id only if two cards share the MAC
([the earlier fix](bug-unplug-by-mac.md)). With one card it goes by the MAC alone, and ignores `trunk_parent`.

**Test.** tests/real/machines/test_unplug_a_subport.py. With a MAC of the subport's own, the card stays.
