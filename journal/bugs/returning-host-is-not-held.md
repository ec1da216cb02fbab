# A dark host that returned after the release had begun was not held

**Found by** an independent tester (a model), on a schema of its own. Fixed, but for a race that no agent can win.

**How it showed.** A host was dark through the repair, so the database lacked its newer VMs. It returned during or after the hand-back. Its old daemon had never been held, and reached the repaired database.
The tester's daemon destroys any guest that its database lacks, and would have destroyed two. The hand-back [named the host and kept it from the scheduler](late-host-was-not-named.md), and no more.

**Cause.** A hold was a signed plan, with a step for each host that answers. No plan runs once provisioning is closed, and a standby has no generation that an agent could obey.
The same cause freed a host that was left held, once its daemon was restarted or it rebooted.

**Fix.** The release also signs [warrants](../warrants.md), which the store shows to each host that it leaves for later, for as long as that lasts. That entry has the options that lost, and what is left.

**Cost.** One signature for each 16 hosts, and one more byte in each ping.

**Tests.** tests/handback/test_host_left_for_later.py has the store's part, tests/agent/test_warrants.py the agent's, and tests/outsider/test_dark_hosts_daemon.py a real process that is held in standby.

**Beside it.** Under Open vSwitch an isolated dark host counts as a difference of `verify`, and any such difference kept the incident open. So `recover` ended with an error, and the store took no backup until the host returned.
Now only a host that answers does that, since its difference can be mended or signed for. The warrant holds the other in standby.
The same goes for one that has returned since the repair. Its Ceph watches, which lapse half a minute after it goes dark, also stopped the storage node's batch, and no longer count.
