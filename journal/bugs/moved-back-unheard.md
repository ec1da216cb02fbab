# One that was away never finds replicas that moved back to their former addresses

Found by an independent tester (a model), whose part was the record through changes of members.

**How it shows.** Three real replicas move to spare addresses, and an agent follows. It is stopped, and they move back with `replace
--port`. The agent starts again. Its agent.toml names the three right addresses, but it dials only the spare ones, and its host stays `silent`.
Clients and gateways use the same code.

**The promise.** docs/replicas.md: one that was away "needs a new address in its config file". Here that cannot help, since the right
addresses are there already. By the code, deleting `credentials/directory` would.

**Cause.** `Directory.follow` drops each configured address from which a replica was once removed, unless it has heard of a later
admission there.

**Fix.** Those addresses are a last resort (`Directory.former`). As equals they would have slowed every failover after an ordinary removal.
A client's call tries them once it has failed to reach every present replica. An agent or gateway does after 10 s without a server, which is longer
than a restart of every replica takes. A gateway does not count them when it judges whether it is cut off.

**Test.** tests/outsider/test_moved_back_to_a_former_address.py, on real processes, and tests/agent/test_moved_back.py.
