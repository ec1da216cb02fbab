# A machine that has not heard of a revocation, or of a new signing key, trusts the old one

**Found by** a model that listed the known bugs. Partly fixed.

**Fixed: machines that are enrolled afterwards.** They began with no revocations, and a revoked server could be the first that they dialled. Now the enrolling replica
hands over its signed revocations. Tokens, and the folders that `enroll` writes, carry those that the clients in `rollcall-site/clients` have heard of, if those are still there.
That costs a few hundred bytes for each.

**Open: a machine that has met only the thief since.** It hears just what it would if nothing had been revoked, as [with a replaced store](../fresh-signatures.md#what-is-impossible).
Certificates that expire would bound that, but they need the root's key at hand, through any outage.

An independent tester (a model) showed that they are not the only way. A quorum of replicas could sign a short-lived statement of the revocations, without which no agent obeys. One stolen server could then serve only until its last statement ran out.
That is not built. It would not help against a stolen majority or a store of one replica, and within the statement's life the evidence is the same as now. Agents would have to follow each change of members and each override, and judge by the time of day,
so a wrong clock would stop an agent that now needs only a right rate. A thief can meanwhile create things on such a host, but change or remove nothing.

**Fixed: a host that was away when the signing key was replaced.** Once back it read `declined`, and trusted the old key until it ran a new bundle.
Now `enroll signing-key` has the root sign the new key, with a list of all that it ends. `epoch renew` puts that in the store, and it travels as revocations do.
An agent changes its key at once, saves the root's word, and judges its store anew. The old key cannot vouch for the new one, since the thief has it too.
That costs each agent one more session, and it reads `declined` for the moment until the generation is signed anew. While it meets only the thief, the case above holds.
A gateway or client still needs its `operator.pub` replaced by hand.

**Tests.** tests/outsider/test_withdrawn_trust.py, tests/agent/test_succession.py and tests/cli/test_enrolment.py. tests/faults/test_revoked_servers.py has the expected failure.
