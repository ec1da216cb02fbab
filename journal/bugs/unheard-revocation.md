# A machine that has not heard of a revocation, or of a new signing key, trusts the old one

**Found by** a model that listed the known bugs. Partly fixed.

**Fixed: machines that are enrolled afterwards.** They began with no revocations, and a revoked server could be the first that they dialled. Now the enrolling replica
hands over its signed revocations. Tokens, and the folders that `enroll` writes, carry those that the clients in `rollcall-site/clients` have heard of, if those are still there.
That costs a few hundred bytes for each.

**Open: a machine that has met only the thief since.** It hears just what it would if nothing had been revoked, as [with a replaced store](../fresh-signatures.md#what-is-impossible).
Only certificates that expire could end that, and they need the root's key at hand, through any outage.

**Open: a host that was away when the signing key was replaced.** While it is away, the same holds. Once back it reads `declined`, and trusts the old key until it runs a new bundle.
To use that key there, a thief also needs a server's certificate. The root could sign the new key, for agents to take over their links. That needs a change of key in a running agent, and was not built.

**Tests.** tests/outsider/test_withdrawn_trust.py and tests/faults/test_revoked_servers.py, each with one expected failure, and tests/cli/test_enrolment.py.
