# One that was away never finds replicas that moved back to their former addresses

Found by an independent tester (a model), whose part was the record through changes of members. Open.

**How it shows.** Three real replicas move to spare addresses, and an agent follows. It is stopped, and they move back with `replace
--port`. The agent starts again. Its agent.toml names the three right addresses, but it dials only the spare ones, and its host stays `silent`.
Clients and gateways use the same code.

**The promise.** docs/replicas.md: one that was away "needs a new address in its config file". Here that cannot help, since the right
addresses are there already. By the code, deleting `credentials/directory` would.

**Cause.** `Directory.follow` drops each configured address from which a replica was once removed, unless it has heard of a later
admission there.

**Why it is open.** The fix is to keep such addresses as a last resort. But clients, agents and gateways each treat their list as equals:
an agent dials it in random order, and a gateway counts it to tell whether it is cut off from most replicas. Each needs a second rank
first, or every ordinary removal would slow their failover for good. The manual now says to delete `credentials/directory`.

**Test.** tests/outsider/test_moved_back_to_a_former_address.py, which passes without the trigger (`ROLLCALL_CONTROL=1`).
