# How the weakened checks stand

A review of 0.5.0 listed seventeen checks that had been loosened after a failure, excused too much, or were never run. An independent reader (a model), who wrote none of them,
looked each up in the code, and narrowed those that could be. The numbers are that review's.

| Row | Check | Verdict | How it stands |
| --- | --- | --- | --- |
| K103 | Ceilings on needless doubt | Restored for requests, less one ground | Not granted: 20% and 16% again, for 12.5% and 9.3% at d195f94d. But that leaves out 30 of 142 requests, all refused [beside a host that may have forgotten a step](bugs/every-record-of-a-step-is-lost.md). **With them 31% are not granted,** and 23% were before that fix. Outside a gap, 27.2% of reads are `unknown` (45%), and 21.7% with no host silent (28%). With gaps it is 44.9% and 39.1%, so 48% and 43% stay, as the cost of [holds](holds.md). The ceiling for `abandon` fell from 40% to 25%, for 7.7%. Chosen ids have their own: 70% stay `uncertain` (80%) |
| K104 | Answers that a restore lost | Restored in the simulator | Every id was already held to every history's answers. Now no answer may change within one history, and `lapsed` never becomes `created`. `created` may become `lapsed` only through a restore, once the VM is gone. The record's checker is outside the project, and unchanged |
| K105 | The trap that keeps a hold | Back, as an expected failure | The trap still has its hold. The same story at a `gap_s` of 0 is in ledger/test_long_flights, and [still reads `absent`](bugs/flight-outlasts-its-hold.md) |
| K106 | A request that names a stranger's VM may wait | Unchanged, at its one ground | It needs a cold start before the store first saw that VM there, and [no message tells the two stories apart](eras.md#a-request-that-names-a-strangers-vm). It was used 11 times in 735 seeds |
| K107 | Any lost event excuses `moving` | Narrowed, with one new ground | For a VM that is gone, only an event that its last host lost. Or the store knows a departure only by its destination, and that host lost the stay: a [cost of a fix](bugs/flight-outlasts-its-hold.md) that the check had not been taught. The expected failure still takes any such seed of 150 |
| K108 | A clone or false word excuses a whole host | Narrowed | What a host that is heard has reported is owed again, unless that host was cloned. `live` must be under 10 s old on every host, and only a clone's readings may go back, or those of an excused thing. A grant of an excused thing, and a lucky grant, are still not seen |
| K109 | The simulator's reach | Still weak | 33 of 88 mutations are caught only by scripts. It has no TLS, HTTP or old daemons |
| K110 | What came and went in a short cut may show later | Read, and right | Only after the cut has healed, only from an agent that was running, and within the 10 s. TCP sends such a report again |
| K111 | A restored history begins at the start | Read, and right | No restored replica can answer before it is started, so the first version was wrong. Each answer is still in exactly one history |
| K112 | The drill's standing allowances | Still weak | Unchanged. The 10 s are the promise's own. To stop trusting `settled_s` and the commands, or to read the queue, is a new checker, and was not tried |
| K113 | The testers' scripts ran only as adapted copies | Still weak | They were not run again for this note |
| K114 | One hash seed | Kept, and tested | With `PYTHONHASHSEED=4242` every `simulated` test passed: 5,324 outside sim/ at cb529134, and 640 in it. A new seed for each run would let CI fail by chance. Real processes each get their own |
| K115 | `Cloud.read` and `write` wait out an outage | Still weak | 167 lines in 82 files use them, and wait up to 60 s. A busy machine causes elections, and one stall during this work lasted 54 s, so any limit would fail by chance. Only the drill's checker demands an answer whenever there is a quorum |
| K116 | The storm's allowances for 0.3.0 | Narrowed earlier | Both apply only to an upgrade from 0.3.0. A VM may be held only if it was deleted before a read showed its host's new report. A create may need `abandon` only if it was asked of 0.3.0, and made nothing |
| K117 | Three fixes unconfirmed in the lab | No longer there | Their files record that real/cloud/test_settings_shown.py has since passed on Zed. It was not run again for this note |
| K118 | Never run | Still weak | The repair of iSCSI, encrypted volumes and trunks has still not been run under real services. None of the others was run for this note |
| K119 | The recorded loads | Still weak | Their load and checker are still outside the project. The storms in tests/outsider are the project's own record under faults |

## What the stricter checks found

1,048 fresh `mix` seeds were run, the last 154 under the checks as they now stand. No fault was planted for the new checks, and none of them found a bug. The runs did:

| Seed | What | Outcome |
| --- | --- | --- |
| `restores` 500056 | [Another request's create kept one `uncertain`](bugs/rivals-create-hides-an-outcome.md) | Fixed |
| `restores` 510252 | A deleted VM stayed `moving`, since its destination had lost the stay | The new ground of K107 |
| `losses` 510287 | A VM went to another host and back between two reports, with no id, and was deleted. It stays `moving` | Open, and it fails at adcd19ab too. It looks like [a round trip](bugs/round-trip-of-a-duplicate.md), and was given no excuse |
| `long` 520070 | A rack was `complete` without a twin on a falsely retired host | A mistake in the first version for K108, which owed every copy once one was reported |

## Beside a forgetful hypervisor

A request with its own VM id is [now refused there](bugs/forgotten-create-lapses.md). tests/sim/needless.py counts those in a figure with no ceiling, and no longer among all plain requests that are not granted.
A second reader (a model) called that looser. The ceilings also held without it, when the fix was made.

## Requests that never got an answer

An independent tester (a model) found that tests/sim/needless.py counted an id that stayed `uncertain` as granted. So the manual's 31% was 46%, and three ceilings held only with that padding.
Each plain request now counts once, by what became of it. [Such ids are no longer sent](ids-need-an-era.md).

| Figure, on seeds 100 to 123 | Old ceiling | 0.6.0, counted truly | Now | Ceiling |
| --- | --- | --- | --- | --- |
| All plain requests not granted | 20% | 35 of 111 (32%) | 21 of 99 (21%) | 23% |
| The same, with no host silent | 16% | Not counted | 18 of 96 (19%) | 21% |
| Not granted within a gap | 70% | Not counted | 6 of 6 | None. No safe store can grant these, and the two ceilings above include them |

A first try dropped the random draw that chose such ids. That shifted every story, and the unknown reads passed their ceiling by chance. The draw is back: that caller now tries such an id first, and must be turned down.
