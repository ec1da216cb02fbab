# A dark host that returns while the database is restored is not held until the operator goes on

**Found by** an independent tester (a model), on a schema of its own, with no firewall. Open.

**How it shows.** `recover` waits for the operator to restore the dump and apply the repair. A dark host returns, and its agent answers. Its daemon reaches the bare dump, and destroyed three newer VMs.
`recover` held it after the operator's next answer.

**Cause.** The hold's plan has a step only for each host that answers, and [warrants](../warrants.md) are signed with the release. In between, no signature covers a returning host.

**Done so far.** That question now names the silent hosts, and says to shut them out first. Only that is sure to win the race with the daemon.

**What should end it.** `approve` could sign warrants for the silent hosts with a hold's plan, and show them with its steps. The agent's part needs no change.
It was not built: the operator must then be able to see and end warrants in an incident that is never handed back, and that was not designed.

**Test.** The expected failure in tests/handback/test_host_left_for_later.py.
