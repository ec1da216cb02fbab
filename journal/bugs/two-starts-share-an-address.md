# Two starts put one address into use twice

**Fixed** before any release. It could do harm.

**Found by** an independent tester (a model).

**How it shows.** Two stopped VMs on two hosts have one address. While the start of one is under way, or has ended `step-uncertain`, the start of the other is sent too.
Both then run with that address. docs/queue.md says that a start lapses beside a rival that is under way or uncertain.

**Cause.** `starts.at_stake` names the VM and its volumes, but not its addresses.

**Fix.** It names the bare addresses too. So an uncertain start also holds up a VM with the same address on another network.

**Test.** `tests/ledger/test_two_starts_share_an_address.py`.
