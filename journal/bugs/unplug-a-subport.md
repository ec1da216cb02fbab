# An approved unplug of a trunk's subport removes the VM's own card

**Found by** an independent tester (a model), part: plans on real machines.

**How it shows.** A subport has its trunk parent's MAC, as neutron's manual advises. Two hosts report the subport, and
`resolve port SUBPORT --keep hv2` is approved. Its one step names only the subport. On hv1 the parent's card, which reads `live` and is
in no conflict, is removed from the VM's definition, and the running guest is asked to give it up. The subport's patch ports stay.

**Promise.** 1: nothing live is reconfigured unless an operator approves it.

**Cause.** A subport has no card. `calls._test_for_card` looks at the port's id only if two cards share the MAC
([the earlier fix](unplug-by-mac.md)). With one card it goes by the MAC alone, and ignores `trunk_parent`.

**Fix.** A subport's row says `cannot=unplug`, so no such plan is drafted, and the agent refuses a port with a `trunk_parent` in any case.
A step that unplugs a trunk's parent now says that the subports go with it.

**Cost.** A subport's conflict is ended by hand, in the trunk. No plan ever did that.

**Test.** tests/real/machines/test_unplug_a_subport.py. With a MAC of the subport's own, the card stayed.
The test now expects the draft to be refused. tests/real/machines/test_steps_keep_to_their_rows.py has the agent's own refusal.
