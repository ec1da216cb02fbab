# After libvirtd restarted, a definition that a migration had left behind read as a live, stopped VM

**Found by** an independent tester (a model), part: machines.

**How it showed.** A VM migrated to a silent host. libvirtd restarted on the source, and the VM read `live` there, `stopped`.

**Cause.** The only sign of a leftover was libvirt's reason `SHUTOFF_MIGRATED`, which libvirtd keeps in memory.

**Fix.** The agent keeps an empty file for each leftover in its state folder. A domain that is off for an unknown reason and has such a file is
still a leftover. Any other state, or an `undefine`, removes the file. Memory alone would have passed the tester's script, but a
host's reboot restarts both daemons.

**Test.** `test_a_leftover_stays_one_when_libvirtd_and_the_agent_restart` in tests/real/machines/test_definitions.py.

**Cost.** Two syncs when the set of leftovers changes. If they fail, the host is blind. A leftover that no agent saw before libvirtd restarted cannot
be told from a stopped VM: nothing on the host records it.
