# A second reading of the checkers' excuses

**Problem.** Both checkers were loosened after failing runs, by those whose code had failed. An excuse is sound only if it is one of
the two undecidable cases, an operator's false word, or a case in which two different truths give the same reports. Each was
read against the design alone. Then it was cut down to its stated ground, and seeds were run to see what it had been hiding.

## The simulator

| Excuse | Verdict | Change |
| --- | --- | --- |
| What was made since a whole-store restore | The operator's false word, but only until `epoch advance`. It was excused for ever | It is owed again from the new generation on. No seed failed on that |
| `plan leftovers` offers an export made a moment ago | Undecidable when drafting: an export comes before its attachment by any length of time. Decidable when the step is sent, and **a live disk could be cut off**. Only the storage node checked the step, and it cannot see an attachment | The store sends no `unexport` or `unbind` whose user has been reported |
| An older row shown once as `unknown` | **Not undecidable.** The store may keep showing what it showed. See below | Fixed. No excuse remains |
| The same from a clone or a falsely retired host | A host missing from whole evidence, and a false word | None |
| `diff` forgets a proof in a new generation | **A fault.** Cover belongs to a generation, but the sixth rule makes no exception for a remembered proof | Fixed, and checked |
| The same after a rollback or a clone | Sound. The lost entries, or the machine that was left out, may have shown the thing | The next generation now drops proofs after a rollback. Before, they only lapsed while a host was unheard |
| The same for a VM with a volume | Sound while the volume is exported, by the fourth rule. It covered every such VM | Only while the store holds an export |
| An address granted before its attested host returned | A false word: the host was to stay isolated. It ran from the request, though the store can still refuse until it issues the order | It runs from the order |
| An unreported copy's unbound address | The first undecidable case. It also covered hosts that answer | Only while the copy's host is unreachable |
| The rack scope of an uncabled moved host, or an unlisted storage node | The second undecidable case, as the first two rules word it | None |
| A VM born and copied that meets the count | Undecidable under the fourth rule: the reports are those of one VM that moved and was deleted. The deleted stay must be on another host, which was not asked | It is asked. The excuse still ignores roll calls, which the ledger does use; written histories in `tests/ledger/test_moves.py` are the only check of that |
| `abandon` after a clone | A host missing from whole evidence | None |
| `abandon` over 16 stays | A bound on memory, which errs towards `unknown`. The ledger's bound is 32 | Over 32 |
| `abandon` after trimming beside a silent host | Likewise a bound. It is reached in the simulator only because its history is tiny | Stated in docs/promises.md |

### The older row

The stated ground was that two hosts' reports cannot be ordered. That is true, and the rule's answer is to keep the row that was shown.
With no excuse at all, 8 of 261 seeds of `mix` failed. Two seeds that were traced had the same cause: history had dropped all rows,
and a silent host then told of an old stay. That was excused at first, and is closed under "After trimming" below.

With only that excuse, 15 of 429 and 2 of 198 seeds still failed, in runs with restores forced in. Both of the two had one cause. A VM left A,
came back from B and left again between two of A's reports. A's rows then pass for one stay that began long ago. B's stay was known to
be later than that beginning, so it replaced A's last row, which was newer still. A stay is now compared with the row that reads showed when it was
first told. Comparing with the last row of the stay was rejected on paper: a slow host's later report would take the reading back to it.

A rarer way back then showed in a further run with restores. A stay that was shown because it had outlasted another was passed over, and a late
stay was compared with that other one. It must now be later than both. That is asked only of a stay that had ended, since what a
current one had shown at the time is not recorded.

The cost is that an `unknown` reading names the old host for a little longer. `test_trimming_does_not_change_which_host_is_shown`
expected the slow host's copy where no roll call had put it after the other host's last row. It now has both cases, with and without trimming.

| Code | Seeds of `mix` | With restores forced in | Failed |
| --- | --- | --- | --- |
| After the first fix | 549 from 33,000,000 | 508 from 34,000,000, and 105 of `losses` | 34000027, which the second fix mends |
| After the second | 296 from 36,000,000 | 329 from 35,000,000 | 36000237 and 35000277 |

In 36000237 the stay that had outlasted the other was still current. The other host then told late of a round trip, and the `unknown`
reading went back to it. 35000277 is a port, and was neither traced nor replayed. Every failure in these runs was an older row shown as `unknown`.

All three ways back had one cause: the code guessed which row reads had shown, and that depends on when each host answered a call.

| Option | Outcome |
| --- | --- |
| Record the shown row in `apply` (not built) | An answer to a call can change it for all of a host's rows, and reports are taken in with no Python for each row |
| Compare a row only with earlier rows that can be shown now (rejected on paper) | A late answer makes an earlier row showable, and so takes back a later one that was shown |
| Compare each row with every row that **may** have been shown | Never backwards, but during a migration the reading returns to the source whenever its power changes. One written history failed |
| **Chosen:** that, and a further state of a stay must outlast a copy that came meanwhile | Every written history passes |

A row is *showable* if it was there after a call that followed the telling of each earlier row of another host which is showable, or was
still current then. Reports and answers only add to that set, so it holds every row that was ever shown. Reads show its newest row, or one
that outlasted it. No format changes. The cost is that an `unknown` reading can keep a host's older state, such as its power,
while a second copy stands on a host that has answered no call since.

Seed 36000237 fails on the code of that time, and passes with only `latest.py` replaced. Random stories of 40 steps on three hosts,
as in `tests/ledger/test_backwards.py`, were checked after each step:

| Code | Went back | With trimming |
| --- | --- | --- |
| Stays, after the second fix | 15 of 392 | 3 of 246 |
| Showable rows | 0 of 412 | 0 of 285 |

### After trimming

Once history has dropped all rows of a thing, nothing is left to compare a late row with. But every dropped row ended before the horizon,
and before the late row was told. So a row is safe to show if it was there after a call that followed either. Any other row is withheld
unless the thing is `live`: reads, lists and the export give only its name, state and reason, and `explain` lists the claim.
`diff` withholds it too, except where it lists what was lost with a retired host.

| Option | Outcome |
| --- | --- |
| Keep the shown row while any host is silent (not built) | It has no bound |
| Withhold whenever the host has answered no call since the horizon (not built) | Every VM of a long-dark host would lose its place |
| Use itineraries (not built) | They are bounded too, and only VMs and ports have them |
| **Chosen:** withhold only if no call followed the row's telling either | No new state |

The cost is that some harmless rows are withheld too. If a host reports a VM and goes dark before its next call, then the VM loses its
fields once the horizon passes that host's last call, in the export as well. They return when the host answers. That proved to be data
loss, and [closing-limits.md](closing-limits.md#a-stay-told-after-history-was-trimmed) has what replaced it.

## The drill

| Relaxation | Verdict |
| --- | --- |
| The backup's place counts only against a host that was never heard | Sound. By the third promise the host's own report has replaced the backup's. A wrong answer still fails as untrue |
| A registrar that only the backup names, and that does not serve the subnet, owes no proof | Sound. A registrar reports its subnets, so this one is none. Demanding a grant would demand an unsafe one |
| `moving` for an address on a slow host | Sound. Only the reason differs, and the sixth rule asks for that wait |

One excuse for harm was too wide. Retiring a host excused whatever it held for the rest of the run, even after it had come back and
reported. It now ends there.

## Proofs from a volume's clients

An attachment can be proven absent by its volume's node and clients while another hypervisor is dark. That proof was not remembered.

| Option | Cost |
| --- | --- |
| A record for each volume (not built) | 90,000 writes at each roll call on Larkspur |
| Each host's last window (not built) | The proof is lost if one party restarts after another has fallen silent |
| **Chosen:** each host's last 8 windows. A read looks for a call that lies in a window of every party | Three numbers written for each answer |

## A departure that is listed for ever

An `exec` script that never clears its `changes` opened a flight, and added rows, at each poll. Dropping repeats is unsafe, since one may be
new. So a change counts in four runs in a row, and the fourth telling of a departure has an id that no arrival has. That flight stands for all
later ones until `abandon`. A change that the tables bear out starts the count again. Agents restart, so the ledger has a bound too: more than
32 open flights of one VM become one such flight. Both err only towards `unknown`.
