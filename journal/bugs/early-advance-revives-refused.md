# After a restore and a prompt `epoch advance`, the store makes the VM of a request that was refused

**Found by** an independent tester (a model), part: recent fixes to restores, upgrades and rosters.

**How it shows.** A request is open when the store is copied, and is then answered `refused`. The client never sends it again. Later the copy is
restored, and the operator runs `epoch advance` before any agent has connected, as the README's known issues advise ("right after a restore").
Once the agents are back, the store creates that VM by itself. A client that has meanwhile asked under a new id has two.
If an agent connects first, the request ends as `history-lost` and makes nothing.

**The promise.** 5, "`refused` means that the request never makes a VM". [The fix](restore-refuses-made-vm.md) says of a request that was open in
the copy: "It may not go on, since the lost history may have refused it."

**Cause.** `order._advance` sets `job.rolled_back` only if an agent has objected, and none can after an advance. So `jobs._doubts_history` gives
the doubt that ends in `AWAITS_ANSWERS`, and `made.next_step` requeues the job once no hypervisor has its VM. That shows that the lost history
did not make it, but not that it did not refuse it. `made.unheard_since_a_loss` and `runs._may_have_run` do take such an advance for a possible restore.

A power cut can still be told apart where agents reported in the old generation after the cold start, as in
`test_a_request_goes_on_through_a_power_cut_and_then_an_advance`.

**Test.** `tests/outsider/test_early_advance_revives_refused.py`.
`tests/ledger/test_lost_history.py` has agents that vouch in part. There, `test_nor_is_its_create_sent_again_to_an_agent_that_has_restarted` covers
the create that is sent again. Without that rule in `made.next_step` its two restores fail, and its power cut passes.

**Fix.** An advance marks the requests that were open at a cold start as after an objection, unless every agent that has ever reported, and is not
retired, has reported since the last cold start. Such a request ends as `created` if its whole VM is reported, and otherwise as `history-lost` once every
hypervisor has answered. The same mistake let a marked request whose agent had restarted send its create again; that now ends likewise. A request
for the id of an older VM is still `refused`, as it is in every history. The rule hangs on `Decide.wary`, so a log of 0.4.0 keeps its answers.

**Cost.** A request that is open through a mere power cut and an advance, with any agent unheard between the two, is `uncertain` where it was
granted. It needs no operator. `test_an_epoch_that_is_advanced_between_two_cold_starts_does` required `created` for this very story, and now requires
`history-lost` and no VM.
