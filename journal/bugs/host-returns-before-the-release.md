# A dark host that returned while the database was restored was not held until the operator went on

**Found by** an independent tester (a model), on a schema of its own, with no firewall.

**How it showed.** `recover` waits for the operator to restore the dump and apply the repair. A dark host returned, and its agent answered. Its daemon reached the bare dump, and destroyed three newer VMs.
`recover` held it after the operator's next answer.

**Cause.** The hold's plan had a step only for each host that answered, and [warrants](../warrants.md) were signed with the release. In between, no signature covered a returning host.

**First answer.** That question named the silent hosts, and said to shut them out first. It still does, since only that is sure to win the race with the daemon.

**Fix.** A hold's plan names the hosts that do not answer, and `approve` shows them and [signs their warrants](../warrants.md#from-the-hold-on). `plan unhold` ends one, also while its host is dark.

**Tests.** handback/test_warrants_of_a_hold, outsider/test_silent_host_is_held, and the former expected failure in handback/test_host_left_for_later.
