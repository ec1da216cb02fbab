# A VM that came back while the agent was down is taken for a leftover

**Found by** an independent tester (a model), part: sources.

**How it showed.** A VM migrated from hv1 to hv2, and back while hv1's agent was down. It was shut off and libvirtd restarted.
Its only true definition then read `power=migrating-out leftover=true`.

**Cause.** `Leftovers` notes only the UUID, so nothing shows that the domain has run here since. `Watch._list` believes the note
of any domain that is off for an unknown reason.

Shown by `test_a_vm_that_came_back_while_the_agent_was_down_is_no_leftover` in tests/real/machines/test_plain_libvirt.py, which
passes with `ROLLCALL_CONTROL=1`.

**Fix.** libvirt's log of the domain outlasts libvirtd and the agent. The note is believed only if the last run in it ended by
migrating, or it shows none. Noting the log's size or time was not chosen: a rotation would then turn a leftover into a VM at home.

**Cost.** Each scan reads the end of the log, for noted leftovers only. If that log has been emptied since the return, the note is
still believed, which is the safe side.
