# How does the lab run today's OpenStack?

The lab had only Debian 12's Zed, with Open vSwitch and one cell. The rule that no host is fenced while neutron's server runs under OVN had met only stand-in
processes. An independent tester (a model) had shown that newer releases install from PyPI and run in the lab.

## The design

A cloud's kind is a word such as `2025.1-ovn-cells`. `lab/releases.py` knows how a release's programs start, `lab/drivers.py` what a driver needs, and `lab/etc`
has a folder of settings for each. Zed's settings are as they were, but for one name that Zed does not read.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What is pinned? | Every package, about 165 a release, installed with `--no-deps` | Only the four services: the tester saw placement and cinder crash at start. OpenStack's constraints file: it is not on PyPI, and names a keystonemiddleware that was not on offer |
| When is it installed? | By the lab that needs it, while the others run. It took 164 s at a load of 100, and is kept | Before CI's stages, which would all wait |
| How does a test choose? | A line `# Clouds:` in its file, from which `run.sh` starts a lab for each | A parametrized fixture: a lab has one controller and one set of addresses, so its clouds would run in turn |
| How is the port cache treated? | Only Zed heals it, as its default does. A test checks this | Healing everywhere, which would hide a repair that leaves the cache wrong |
| What is uwsgi's file called? | After its port | After its service. The agent would find neutron by its command line, and its reading of the file would go untested |

To renew a list, install nova, neutron, cinder, openstack-placement, PyMySQL, libvirt-python and uwsgi under the release's `upper-constraints.txt`, and keep what
`pip freeze --all` prints, but for pip. A new release also needs its nova schema in `test_any_release.py`, and its name in the Makefile.

The second cell has its own database, virtual host, conductor and hypervisor. The first shares the API's conductor and bus.

## What it showed

Times are of one lab at a time, at a load of 50 to 180 on 32 cores, and include migrating the databases. The first two run in CI, whose whole time has not been measured with them.

| Cloud | Passed | Time | The repair |
| --- | --- | --- | --- |
| `2025.1-ovn-cells` | 11 | 284 s | Refused for its schema |
| `2026.2-ovs` | 8, and 3 are for OVN | 174 s | The same |
| `2026.2-ovn-cells` | 11 | 215 s | The same |
| `2025.1-ovs-cells` | 8 | 258 s | The same |
| `zed-ovn-cells` | 11 | 192 s | Refused while any process of neutron runs, and then until the operator's word. Written, but not applied |

- Under OVN the test loses the databases while neutron runs on. After the hold it lets each of neutron's processes go, one at a time, and no host may read `fenced`.
  The processes are listed by descent, so the test does not share the agent's idea of their names. The other APIs run in the same uwsgi, and must not be held.
- The refusal of an unknown schema repeated its line about nova for each cell. It now has one for each service.
- **On 2026.2 with Open vSwitch, a live migration never began.** nova waits for the destination's port to be plugged. neutron's agent now leaves a port alone until its tap exists,
  and asks for an early tap only on the kernel's datapath. The lab's is in userspace, so there nova is told not to wait. So that cloud does not have the early taps that a real one has.
- The first comparison of ports was wrong, and the map right: it left out the DHCP servers' ports. They are now compared too, with their addresses.

## What it does not show

No repair has been applied to a newer release here, so the repair still refuses their schemas. The other cloud tests run on Zed with Open vSwitch, and many
read its agents' files or edit their settings. Ceph holds volumes only, without cephx. keystone and glance are Zed's. No metadata agent runs under OVN.
