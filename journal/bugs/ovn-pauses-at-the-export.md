# `verify` is refused because OVN paused for a moment

**Found by** [the whole recovery](../whole-recovery.md) at Larkspur's size.

**How it shows.** After 169 s, `verify` ended with `northbound-outdated`: "ovn has not reported". Its advice was to copy the database again.

**Cause.** The northbound server was compacting its file and answered nobody for 19 s, so its agent was blind when the export was taken.
The southbound one did so for 13 s four minutes later, and then 2,042 of 2,244 scopes read blocked. The checklist's own `ovsdb-client backup` also blinded the agent, for 14 s,
right before the export.

**Fix.** With `--northbound`, both commands wait up to two minutes while some host says that a server is slow to answer, and until it has answered a roll call again.
A host that is blind for another reason delays nothing. A pause that begins between the look and the export still gives the refusal, or a repair that withholds and says so.

**Test.** tests/openstack/test_ovn_pauses.py.
