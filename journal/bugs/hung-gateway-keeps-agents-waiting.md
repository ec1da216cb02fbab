# Hung gateways kept agents waiting after an outage

**Found by** an independent tester (a model). Two replicas of five hung, and quorum was lost for 45 s. After its return, hosts stayed silent for up to 39 s.

**Cause.** A gateway with no quorum refuses at once, and a hung one accepts and says nothing. Each stalled handshake doubles an agent's patience, up to 16 s. So it spent nearly all of the outage at the hung ones.

| Option | Verdict |
| --- | --- |
| Less patience | [A crowd](../crowds.md) then throws away handshakes that were only queued |
| Skip the hung ones for a while | An agent is still caught for 16 s whenever it tries one again |
| Dial all side by side | Five times the handshakes, just when gateways are busiest |
| **Beside a handshake that hangs, dial those that last refused, one at a time** | Chosen. A busy gateway refuses nobody, so an agent has at most two handshakes under way |

**Result.** In the tester's script all 15 hosts were covered when it first looked, 10 s after the quorum's return.

**Test.** `test_a_hung_gateway_does_not_hide_one_that_opens_again` in tests/agent/test_dialling.py.
