# The OpenStack lab

Each test file builds its own cloud. Sharing one would save about a minute a file, but the control wrecks its cloud, and a
reset that missed something would hide a failure. Labs run side by side where the machine has room, and copy their freshly
migrated databases from the first: [quick-ci](quick-ci.md).

Every hypervisor has its own process namespace, because the agent checks libvirt against the QEMU processes and looks for
nova-compute. The truth that the tests compare with comes from `ps`, Open vSwitch and OpenStack before the disaster, never
from Rollcall. "Nothing happened" is never a sleep: the tests wait until nova's log shows a whole run of each periodic task.

## What went wrong

- The first scene took 195 s. nova waited 60 s for each guest without an operating system to shut down. And with
  `/dev/null` bound over `/dev/kvm`, libvirt took KVM for newly usable and probed QEMU at every call; a read-only file
  ends that.
- The dark-host test waited for the returning neutron agent to check its ports, and it never did. The outage was shorter
  than `agent_down_time`, so neutron had not missed it. The test now ages its heartbeat, which forces the riskier path.
- One of ten live migrations ended in `error` after a repair. nova had asked twice within 150 ms to activate the port's
  binding, and neutron 21.0 answered the second with a 500: its bug 1986003, on a port whose binding the repair had not
  touched. Turning off nova's lifecycle events would avoid it, but would also take away one of the ways in which nova acts
  on a wrong database. The lab's neutron serves one request at a time instead.
- An empty guest migrates in about a second, too fast to rebuild during it. An `htb` class holds the migration's ports to a
  kilobyte a second until the test has seen the VM read `moving`.
- That migration ends with no control plane, so nova never cleans up on the source. A leftover folder makes nova refuse a
  move back. Rollcall erases no disk, so the report names such VMs, and the test moves the folder as an operator would.
