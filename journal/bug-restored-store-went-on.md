# A store that was restored from an old copy went on provisioning, and gave an address twice

Found by independent testers (models), parts: guards and log. The third case was a documented limit.

| Trigger | Cause | Fix |
| --- | --- | --- |
| The copy is older than an `epoch advance` | Agents declined with `older-generation`, and only `continuity` stopped the store | An agent says `continuity` to an older generation of the very store that it remembers. The store also stops when an agent that obeyed it remembers a later generation |
| An election follows the cold start | Every term but a cold one emptied the list of agents that had yet to vouch | The list stays. A log entry ends the 6 s wait, so later elections do not repeat it |
| The one host that knows better stays silent for over 6 s | A sealed subnet needs no host's answer | Unless it has a trusted registrar, it waits for those in its reach that answered before the cold start and have not since. `attest` excuses one |

Reads needed no change. A cold start makes every host unreachable until its agent has accepted the store's history, so what it
could hold reads `unknown`.

Tests: the last six of `tests/ledger/test_grants.py`.

**Cost.** If a hypervisor dies in the same power cut as every replica, sealed subnets that reach it and have no registrar stay
blocked until it is back, attested or retired.

**Left.** A host that was silent when the copy was made, came back, was given an address and is silent again is not waited for.
That matters only if no other agent remembers anything later than the copy. Waiting for it would close every sealed subnet after
each cold start, since some host is always down.

## An agent with no memory and a replaced store

Such an agent obeys a replaced store whose generation was signed within a day, and can be made to create a VM.

| Idea | Why it does not help |
| --- | --- |
| Ask a majority of replicas for the epoch | The replaced store has a majority of its own |
| Ask other agents | Those that it can reach may be cut off with it, and agents listen on no port |
| Have the operator sign for each new agent | The operator cannot reach a dark rack, so this is safe. But every new host and lost disk would need a human |

An agent that is cut off with the old store gets exactly the messages that it would get had no new store been made. It must obey
in the second case, so no rule of its own can refuse in the first. What could be done is done: the old store now stops as soon
as one agent that obeyed it has seen the new one.
