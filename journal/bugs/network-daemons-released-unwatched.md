# A hypervisor's network daemons were released with nobody to watch them

**Found by** a developer (a model), as [a limit](../releasing-machines.md). Fixed.

**How it showed.** A machine has a hypervisor's agent and a switch's, and the second has never reported. The hand-back restarted the DHCP and L3 agents, and no row could show what they changed. The same went for cinder-volume.

**Cause.** Only nova-compute waited for the agent of its role.

**Fix.** rules/machines.py has the kind of agent that watches each daemon. A machine without one waits while an agent of that kind has never reported. It does not wait if the list of hosts gives that role to its own agent, as with distributed routers.

**Cost.** Such a machine stays held until that other host reports or is retired, even if it is elsewhere.

**Test.** `test_so_does_another_roles_daemon_on_a_hypervisor` in tests/handback/test_machines.py. It was not shown on real daemons.
