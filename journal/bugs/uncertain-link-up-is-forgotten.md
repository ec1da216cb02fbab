# An uncertain `link-up` is forgotten, and a rival is started with its address

**Found by** an independent tester (a model). Fixed.

**How it showed.** A running VM's port is down, as `--reversible` leaves it, and a stopped VM has the same address.
`plan link-up` ends `step-uncertain`: "Step 1 may yet take effect". `plan start` of the rival is then drafted, sent and
`done`. Once the link comes up, two running VMs have one address. Nothing restarts, and nothing is restored.
If the link has come up first, the start is refused.

**The promise.** Of an uncertain action, "the agent tells every store until its result shows, so no rival is started"
(docs/agents.md). A start is refused if another running VM may use its address.

**Cause.** `CHANGED` in `model/pending.py` has `link-down` but no `link-up`. So `starts._other_users` skips the port as down.
By reading, `starting_a_rival` does not wait for a `link-up` that is in hand either, and a `link-up` itself checks for no rival.

**Fix.** `link-up` is pending until the link shows as up. A start counts such a port as connected, also while that step is in hand.

**Cost.** That of any pending step.

**Test.** tests/outsider/test_pending_steps_of_plans.py
