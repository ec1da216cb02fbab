# A VM that passed through a host while its agent was down stays `moving`, if that agent restarts again

**Ended by [holds](../holds.md).** The deletion was seen, so the visit does not matter.
Its stories now pass, in `tests/ledger/test_moves.py` or the tests named below. The rest describes the count that holds replaced.

**Found by** an independent tester (a model), part: clients' records under load and faults, seed 51004.

**How it shows.** A VM migrates with no id to a host whose agent is down, and on to another. The agent starts, and its script lists both the arrival and the departure.
It restarts, with its disk, before it has reached the store. Once the VM is deleted it reads `moving`, and the cloud `open`, until `abandon`.

**The promise.** 6, and [the state file](../../docs/agents.md#the-state-file): after a restart, a VM "that passed through does not stay `moving`".

**Cause.** `Departures._follow` numbers an arrival only once a scan has shown the machine (`_knows_all`), so none that the first scan lists.
`Inventory._note` keeps only numbered arrivals for the file. So the second process inherits just the departure, whose stay nobody saw begin. `Passage.found`
[does not help](arrival-while-down.md), as no scan showed the VM.

**Test.** `tests/outsider/test_visit_while_down.py`, which passes without the second restart.
