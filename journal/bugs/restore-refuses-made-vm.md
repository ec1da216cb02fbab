# After a restore, a request that made a VM is `refused`

**Ended by [eras](../eras.md).** An id of an ended era is never granted. [Witnesses](../witnesses.md) ended it for chosen ids, in a new store too.
The tests are in `tests/ledger/test_eras.py`. What follows describes the earlier rules.

**Found by** an independent tester (a model), part: the operator's tools.

**How it shows.** Copy the store, provision with `--request order-77`, restore the copy and run `epoch advance`. The same command
now answers `refused`: "vm-exists ... Nothing was created. Next: Choose another id", while its own VM reads `live`. A caller who lost
the first answer in the outage follows that advice, and has two VMs. The same follows an override that loses the request.

**The promise.** 5, "`refused` means that the request never makes a VM", which docs/promises.md says holds through a restore.
That page also says that request ids are lost, but not that a lost one gets a false answer.

**Cause.** Only a job that was in the copy is checked against `made.has_trace`. For a new job the VM is just one that exists,
although it has the port that only a request to Rollcall for this VM id makes. `uncertain` or `created` would be true.

**Test.** `tests/outsider/test_restored_store_refuses_made_vm.py`.

**Fix.** A request that would be refused while its VM and that port are reported, and the store has no record of making them, ends as
`uncertain` with the code `made-before`. `created` was not chosen, since nothing shows that it was this request, or these terms.

**Cost.** Another request that names such a VM's id is also `uncertain`, where it was `refused`. It makes nothing either way.

**Before its VM is reported.** The store cannot tell such a repeat from a new request, so it may refuse neither. While it is `rolled-back`,
the planner ends a request as `uncertain` with the code `history-lost`. It does the same while a hypervisor last
reported before a cold start and an `epoch advance`, since an operator may advance before any agent objects. For 10 s after an advance
such a refusal is held back, because those hosts are likely to report. The code is in the entry, so an older log keeps its answers.

**A request that was open in the copy** needed `abandon`. It may not go on, since the lost history may have refused it. It now ends as
`history-lost`, and frees what it reserved, once every hypervisor has answered in the new generation and none has its VM or port.
A VM that is half made still needs an operator, as without a restore.

**Tests.** `tests/ledger/test_lost_history.py`. Tests that required `refused` with `rolled-back` required this very wrong answer. They now
require `history-lost`, that reason in its evidence, and that nothing is made.

**Cost.** With a host dark through a power cut and an advance, a request is `uncertain` in place of
`refused`, until that host reports or is retired. Requests that can be granted are as before. Each refusal costs one pass over the hosts.

**A host that the copy expected, but had never heard from** was not awaited, although it may have come up in the lost history. Each cold start after the order now notes
such hypervisors (`State.never_heard`), and after an advance they count like the others. Only the leader's proposals read that, so a stored log keeps its answers.
The cost is the one above, now also with a rack that has been dark since the rebuild. The test is `test_nor_if_the_copy_had_never_heard_from_that_host`.

**A host that the copy lacks** was not awaited even when a switch then named it, as a developer (a model) found. The request was `refused`, and once that host was attested, nothing
stood in its way. After a loss that an agent has proved, a host that has never been heard now counts, [whenever it is named](host-named-late-after-a-restore.md).
The cost is again the one above. The test is `test_a_host_that_the_copy_lacks_is_awaited_whenever_it_is_named` in `tests/ledger/test_lost_request.py`.

**Open under those rules.** Eras ended what follows, since a chosen id now waits after any such cold start. It now waits in a new store too, which passes the test in `tests/ledger/test_beyond_evidence.py`.
We had thought that impossible, by reading promise 4 as requiring `refused`. Compare two runs, with a host H silent in both.

1. A power cut. Then a new request comes that the evidence rules out, say for an address behind H. Promise 4 requires `refused`.
2. The store is copied just before that cut. It goes on, and the same request makes its VM on H, which then falls silent. The copy is restored, and the request repeated.

Suppose that no other agent has saved a later position. Then the disks, the agents' words and the request are the same in both, so the answer is too, and
in the second run `refused` is wrong. An advance helps only because it is a word that the first run lacks. If neither the copy nor a witness names H, even that fails:
no list could say whom to wait for, so no request could ever be refused after an advance.
