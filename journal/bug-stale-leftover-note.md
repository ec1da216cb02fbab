# A VM that came back while the agent was down is taken for a leftover

**Found by** an independent tester (a model), part: sources.

**How it showed.** A VM migrated from hv1 to hv2, and back while hv1's agent was down. It was shut off and libvirtd restarted.
Its only true definition then read `power=migrating-out leftover=true`.

**Cause.** `Leftovers` notes only the UUID, so nothing shows that the domain has run here since. `Watch._list` believes the note
of any domain that is off for an unknown reason.

Shown by `test_a_vm_that_came_back_while_the_agent_was_down_is_no_leftover` in tests/real/machines/test_plain_libvirt.py, which
passes with `ROLLCALL_CONTROL=1`.

Not fixed.
