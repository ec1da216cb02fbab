# A restored store misses that a host has forgotten a step

**Found by** an independent tester (a model), on real processes. Fixed.

**How it shows.** A script has queued a start, the store is restored from before it, and that host loses [every record of the step](every-record-of-a-step-is-lost.md).
The queue should ask for `rollcall abandon HOST`. In three cases it does not, and a rival is started on another host.

| Case | Cause | First idea |
| --- | --- | --- |
| The store is restored from an older copy, meets the emptied agent, and is then restored from a newer one | `gaps.note_baseline` compares `creates_from`, a position in one history, with a position in another | The memory names the era in which it began |
| `state` is lost, and `credentials` lacks the step though its key is untouched: `rsync` put back an older copy, or the folder was read-only when the step began | `sessions._has_kept_its_credentials` takes an unchanged key for a whole copy of the steps | The copy has an identity of its own, and no step begins until it is saved |
| Both folders are put back from a copy, which the manual advises against | The old `creates_from` spares the host, though `keyed_at` differs | Doubt each host whose key was written since its last report |

**Promise.** A restored store holds back what a forgotten step could spoil.

**Fix.** The second idea, carried further, covers all three: [the record has a name](../record-of-steps.md), which changes unless some copy is untouched.
The third idea would have missed `rsync`, which leaves an unchanged key alone.

**Tests.** tests/sim/test_forgetful_host_is_missed.py, where each case was an expected failure, and tests/agent/test_record_files.py.
