# A restored store misses that a host has forgotten a step

**Found by** an independent tester (a model), on real processes. Open.

**How it shows.** A script has queued a start, the store is restored from before it, and that host loses [every record of the step](every-record-of-a-step-is-lost.md).
The queue should ask for `rollcall abandon HOST`. In three cases it does not, and a rival is started on another host.

| Case | Cause | Untried fix |
| --- | --- | --- |
| The store is restored from an older copy, meets the emptied agent, and is then restored from a newer one | `gaps.note_baseline` compares `creates_from`, a position in one history, with a position in another | The memory names the era in which it began |
| `state` is lost, and `credentials` lacks the step though its key is untouched: `rsync` put back an older copy, or the folder was read-only when the step began | `sessions._has_kept_its_credentials` takes an unchanged key for a whole copy of the steps | The copy has an identity of its own, and no step begins until it is saved |
| Both folders are put back from a copy, which the manual advises against | The old `creates_from` spares the host, though `keyed_at` differs | Doubt each host whose key was written since its last report |

**Promise.** A restored store holds back what a forgotten step could spoil.

**Why it is open.** No fix has been tried. The first two change the agent's memory and its hello. The third may ask for the operator's word after any power cut, for each host whose key file was merely touched.
Two earlier changes to this rule each made hosts forgetful needlessly, and there was no time to test another.

**Meanwhile.** After a restore of the store, check for queued work on each host whose agent's folders were lost or put back, whether or not the queue names it.

**Tests.** An expected failure for each case in tests/sim/test_forgetful_host_is_missed.py, beside a control.
