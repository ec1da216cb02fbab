# A lost history passes for an empty one

**Found by** an independent tester (a model). Fixed.

| Script | How it showed | Cause |
| --- | --- | --- |
| `suspects/restore_remakes_a_deleted_vm` | After a restore, a repeated chosen request id makes its deleted VM again, and a refused one is granted | `may_be_a_repeat` takes "no VM now" for "never served" |
| `suspects/unmarked_vm_is_made_twice` | That id with another `vm` makes a second VM, if the first has lost its mark and its card | `_of_other_terms` knows only those two |
| `suspects/unnoticed_restore_doubles_a_vm_id` | After a restore that no agent can tell, a random UUID is given to a second VM | `_may_hide_lost_vms` needs a restore that was noticed |
| `suspects/new_store_refuses_a_made_vm` | A new store refuses a chosen id whose VM runs on a silent host | It took each such id for new |

**Fix.** [Witnesses](../witnesses.md) show whether a cold start lost anything. That page has the options and the costs. [One case is left](no-record-of-an-id-is-left.md).

**Tests.** tests/ledger/test_lost_history_and_vm_ids.py. The five scripts of this cause ran right afterwards, unadapted, and so did their controls.
In our copy of the testers' rigs, request ids that were random UUIDs now have an era, except where that is a script's subject.
