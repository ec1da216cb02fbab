# The dark host's test now and then waited for ever for neutron's agent

**Found by** a full run of CI, on an otherwise idle machine.

**How it showed.** In tests/real/cloud/test_dark_host.py, the fixture `healed` waited 300 s for hv2's Open vSwitch agent to log
"Agent out of sync with plugin". The lab's logs of that run were not kept.

**Cause.** The test was wrong, and no code of Rollcall's takes part. The fixture makes hv2's heartbeat old, so that neutron has the
agent check all of its ports: the worst that a returning host does. But neutron says "revived" only in its reply to the first
report, and renews the heartbeat whether or not the reply arrives. The agent waits 10 s for a reply. After the cut, each of its
connections to the bus returns at its own time: in three runs that passed, over 9.8, 7.2 and 7.1 s. If the one that receives is
more than 10 s behind the one that sends, the word is lost, and never comes again.

That this is what happened in CI is inferred. Holding that one reply back gives the same error: a rule in the lab drops packets
with the text `revived` until 13 s after the heartbeat was renewed.

**Fix.** If the agent logs that it reports again after a failure, and was not revived, the fixture keeps making the heartbeat old.
The deadline is the same, and so is all that the tests assert. With the reply held back, the old fixture failed and the new one
passed, in one run each. That version tried once for each recovery. An independent tester (a model) checked the cause against neutron's source,
found the fixture as strict, and named three ways in which a single try could be lost. So it now tries until the agent is revived.

**A failed attempt to show it.** Pausing neutron's server over two reports did not lose the reply: the first report that the server
handled afterwards was one that the agent still waited for.

**Cost.** None.
