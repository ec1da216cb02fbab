# A store that was restored from an old copy went on provisioning, and gave an address twice

Found by independent testers (models), parts: guards and log. The third case was a documented limit.

| Trigger | Cause | Fix |
| --- | --- | --- |
| The copy is older than an `epoch advance` | Agents declined with `older-generation`, and only `continuity` stopped the store | An agent says `continuity` to an older generation of the very store that it remembers. The store also stops when an agent that obeyed it remembers a later generation |
| An election follows the cold start | Every term but a cold one emptied the list of agents that had yet to vouch | The list stays until a log entry ends the 6 s wait, so later elections do not repeat it |
| The one host that knows better stays silent for over 6 s | A sealed subnet needs no host's answer | Unless it has a trusted registrar, it waits for every host in its reach to answer after the cold start. `attest` excuses one |

Reads needed no change. A cold start makes every host unreachable until its agent has accepted the store's history, so what it
could hold reads `unknown`.

Tests: the last six of `tests/ledger/test_grants.py`.

**Cost.** After a cold start, a silent host blocks the sealed subnets that reach it and have no registrar, until it has answered
once, or is attested or retired. That includes subnets added before the cold start.

The first version waited only for hosts that were reachable in the copy. One that was silent then may have come back and been given
an address since. It also blocked a subnet added after the cold start, which no lost history can have used.

## An agent with no memory and a replaced store

Such an agent obeyed a replaced store whose generation was signed within a day, and could be made to create a VM. These are three cases.

**It had obeyed the new store, and then its memory was lost, damaged or restored.** That breaks promise 1, and is fixed. The agent keeps a
second copy of the signed generation with its credentials, and declines anything older. It cannot connect without that folder.
The cost is one small write for each generation, [which is synced](small-files-not-synced.md).
Test: `test_an_agent_obeys_no_replaced_store_whatever_becomes_of_its_memory` in tests/agent/test_drivers.py.

**It is new, or its whole disk went back.** This file once said that no fix was possible. That was wrong: such a machine can tell that it *may* have
missed something. It now [waits for a fresh signature](../fresh-signatures.md).

**It has been up all the time, and never heard of the new store.** That is open, and [cannot be fixed](../fresh-signatures.md#what-is-impossible).
The old store does stop as soon as one agent that obeyed it has seen the new one.
Expected failure: the last test of tests/agent/test_outcomes.py.
