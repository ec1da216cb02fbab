# A lost history passes for an empty one

**Found by** an independent tester (a model). Open. No fix has been tried.

| Script | How it showed | Cause |
| --- | --- | --- |
| `suspects/restore_remakes_a_deleted_vm` | After a restore, a repeated chosen request id makes its deleted VM again, and a refused one is granted | `may_be_a_repeat` takes "no VM now" for "never served" |
| `suspects/unmarked_vm_is_made_twice` | That id with another `vm` makes a second VM, if the first has lost its mark and its card | `_of_other_terms` knows only those two |
| `suspects/unnoticed_restore_doubles_a_vm_id` | After a restore that no agent can tell, a random UUID is given to a second VM | `_may_hide_lost_vms` needs a restore that was noticed |

**A fix to try.** After a restore, answer `uncertain` to an unknown id with no era. After any cold start, let a `vm` that the caller gives wait for every hypervisor.

**Tests.** tests/ledger/test_lost_history_and_chosen_ids.py.
