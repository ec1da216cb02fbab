# Under OVN, starting neutron changed running networks while every host read `fenced`

**Found by** an independent tester (a model), on 2025.1, 2026.1 and 2026.2 with their schema versions added.

**How it showed.** After the repair, neutron's start enabled a disabled port and removed a router's route. Later edits sent a floating IP back to its former VM,
and brought back a subnet's old DNS server. The report told the operator to keep an agent stopped that does not exist.

**Cause.** Under OVN, neutron's server writes the northbound database itself. No agent looked for its processes, no list of hosts had the controllers, and the repair
refused nothing unless the dump had an Open vSwitch agent.

**Fix.**

- Agents hold neutron's server and workers. Inside uwsgi, Apache or gunicorn they know it by its title, by its user, or by the application in uwsgi's file.
- `backup convert` lists the hosts in `ovn_hash_ring`, so the store waits for an agent on each, and no host reads `fenced` while one of them is silent or runs neutron.
- An agent's row names its daemons that are not held. The repair is refused (`neutron-not-held`) while one of neutron's is, or while a controller is unseen.
- The repair is refused (`ovn-not-compared`) with the list of what no agent reads in OVN, until the operator says that neutron stays stopped.

**Cost.** Controllers need agents. Every repair under OVN needed that word and a comparison by hand, until it could [read the northbound database](../repairing-from-ovn.md).

**Rejected.** Asking OVN who is connected: a held process keeps its connection, and ovn-northd has one too. Knowing Apache's worker by its open log files: its parent has them
all, so a hold would stop keystone too. An embedded mod_wsgi that runs as the web server's user, with no `display-name`, is therefore
[found by Apache's configuration](neutron-inside-apache.md), and not held.

**Tests.** tests/openstack/test_ovn.py, tests/ledger/test_controllers.py and tests/machines/test_neutron_api.py. The first has the tester's dump and export, to which
`report_format` and a controller were added by hand. The tester asked that each change be written or named by its id. tests/openstack/test_northbound.py
asks that of a new sample. tests/real/cloud/test_any_release.py holds a real neutron under OVN, in uwsgi and with its workers.
