# A live VM read `absent`, or its address `reserved`, because its reports were those of a deletion

**Ended by [holds](../holds.md).** What leaves with no cause is held, a twin cannot end a hold, and `retire` waits for the host's `gap_s`.
Its stories now pass, in `tests/ledger/test_moves.py` or the tests named below. The rest describes the count that holds replaced.

**Found by** the simulator (`mix` 99002210 and 70508728), and listed in the manual as limits. [copies-and-counts.md](../copies-and-counts.md) had kept all
four on the bold side. The safe side now wins wherever an ordinary deletion still needs no human.

## Fixed

**A VM that only the backup names, whose storage node or registrar has never answered.** The VM was `unknown`, but its addresses read `reserved`
and their subnet `complete`. They are now `unknown`, and the subnet `open`, until that witness answers or is retired. It was a deliberate exception,
so that a dark rack would hold up no other. Provisioning goes on in those subnets, so only the label is lost. The drill's checker already allowed
such an address to be `unknown`, but did not look there to explain an open subnet (`tests/estate/test_check_witnesses.py`).

**A twin hid a move to a dark host.** A twin was seen to start and be deleted, and its binding went, while the VM itself had migrated to a host that never
answered. The deletion accounted for every row of the port, so the registrar's word was enough. An earlier note blamed the check, since one VM that moved
and was deleted gives the same reports. That is true, but waiting costs no human here. A row that ended by migration now needs a later roll call of the whole reach,
whatever was deleted afterwards.

**Cost.** The address of a VM that migrates and is deleted while a host in its reach is silent stays `unknown` until that host answers, even if the
migration had an id. While a witness has never answered, the search for traces also judges each gone VM that it might know of.

**A VM that vanishes with no cause while `migrating-out`** read `absent`. Its last state is a trace of a move, so it now reads `moving`. An ordinary flight was
weighed and rejected: a source that gives no cause for a migration gives none for the later deletion, so that flight would never end. This doubt ends
with any stay that may have ended later, whatever its cause (`flights.midway`). The agent marks the passage, so an older log keeps its meaning. It marks none
under libvirt, whose destination has the VM first, and none for a VM that left while no agent ran.

**Cost.** `abandon`, if such a source's VM is deleted in the middle of a migration, or no agent ever sees it on its destination. The presets give every
migration a cause, so they need none.

## Not fixable from reports

In each row the two worlds give the store the same reports for as long as the flight lasts, and nothing bounds how long that is. So any rule gives both one answer.

| The VM lives | The VM is gone | What the safe answer would take |
| --- | --- | --- |
| It left with no cause and has no binding or export | It was deleted before the rebuild, or while its agent was down, or its source gives no causes | An `abandon` for each: 6,000 in the Larkspur preset |
| It migrates with no id, while a second VM with its id starts and is deleted | It migrated with no id, and was deleted | An `abandon` for every deleted VM that has ever moved, since libvirt gives no ids |

The design's fourth rule lets a VM with no cause and no trace be `absent`, and its sixth promise then demands it with no human. Doubting only those that vanish while
an agent watches would spare the 6,000, but not a source that gives no causes: each of its deletions would need `abandon`.

`corners` seed 34001258 fails on a form of the first row, and its check was left strict. A VM left a host that was destroyed before it could say so, and then left a
second one whose events were lost. The first was retired. Its binding stood, but so does that of every VM which died with its host, and `retire` writes those off.

No evidence can decide that seed. The VM is `born33`, and has no volume. The whole log names it in two reports: hv4's of its birth, and the registrar's of its binding.
hv2, through which it passed, had no agent then, and its later baseline has no passage. `tests/ledger/test_same_reports.py` plays that story and the one
in which the VM dies with its host, and the two logs are equal byte for byte. Two safe rules were weighed. Taking the binding for a trace costs an `abandon`, or a plan, for each VM
of every retired host. Doing so only if another host's agent has restarted since would still miss the VM that is on its way from the retired host itself.
The operator's word, that what the host last had is gone, was false here.

The damage is bounded by the rule that an address stays `reserved` until an operator releases it. A source that gives causes and migration ids prevents both.

**Tests.** `tests/ledger/test_lookalikes.py` and `tests/ledger/test_same_reports.py`. The open cases are expected to fail.
