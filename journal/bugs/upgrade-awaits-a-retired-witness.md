# After an upgrade, a host that was in service awaits a retired witness

**Found by** an independent tester (a model). Fixed before any release.

**How it showed.** Under 0.5.0 the only host in service died and was retired, and another came back and got VMs. After the upgrade it got none.

**Cause.** The replay of 0.5.0's log applied the rule that a witness joins only through another. 0.5.0 had no such rule.

**Fix.** A host that comes back and obeys in an entry of 0.5.0 is a witness at once. The refusal's advice now names `epoch renew`, which an agent with no memory may need.

**A wrong guess.** The first try asked for the entry's format in `witnesses.tick`. That runs on the leader's lists of leases, which have none, so replicas could have differed after a snapshot.

**Test.** tests/ledger/test_majority.py.
