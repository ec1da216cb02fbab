# A request that was open through an epoch advance and then a power cut needed an operator

Found by the simulator (`short`, seed 5), once its operator had become strict.

**How it showed.** The request stayed in doubt, "the store may have been restored", though no order had been sent and nothing was restored.

**Cause.** A job that is open at a cold start goes into doubt if the generation changes, since an advance is how an operator goes on from a
restored copy. But the generation was compared with that of the request, so an advance from before the cold start counted too.

**Fix.** The job notes the generation at its first cold start. A later cold start does not renew it.

**Tests.** `tests/ledger/test_grants.py`, the two that begin `test_an_epoch_that`.

**Why it was hidden.** The simulator's operator abandoned any job in doubt whose VM did not run. A second reader (a model) showed that a
patch which turned refusals into doubts then passed most seeds. Now `tests/sim/doubts.py` abandons only if, between the order and its saved
outcome, the agent died with the order in hand, its disk was replaced, or the action broke off; or if the store really was restored
meanwhile. `tests/sim/test_doubts.py` shows that the patch is caught, also beside a fault before, after or elsewhere.

**Cost.** None.

**An advance after a cold start** did the same to the jobs that were open through both. Seed 14 of the eager workload in
`tests/sim/test_side_by_side.py` showed it, and so did storm 3 on real processes. For a while the simulator's operator excused it. Now such
a doubt ends once every hypervisor has answered with no trace of the VM, unless an agent had shown the store to be rolled back.
`test_a_request_goes_on_through_a_power_cut_and_then_an_advance` shows it. The cost: if the store really was restored, the epoch was advanced before
any agent objected, and the request's VM had been made and removed in the lost history, it is made again.
