# After a mere power cut, a second request for an open one's VM id is `uncertain` for good

**Ended by [eras](../eras.md).** A rival of the present era is refused at once.
The tests are in `tests/ledger/test_eras.py`. What follows describes the earlier rules.

**Found by** an independent tester (a model), part: clients' records under load and faults, seed 51003.

**How it shows.** A request is open when every replica stops. They come back with their disks, every agent reports, and nobody advances the epoch. A new request
names the same VM id with other terms. It gets 202 `history-lost`, for good, in place of 409 `vm-exists`. It makes nothing.

**The promise.** 6. The fault table gives only an outage as the cost, and [the API](../../docs/api.md#provisioning) has this answer only for a restored store.

**Cause.** `made.may_have_other_maker` goes by `job.revived`, which any cold start sets. It does not ask whether every agent has vouched for the history since.
It is a known cost of [another fix](restore-credits-another-request.md), which the manual does not give.

**Test.** `tests/outsider/test_rival_after_a_power_cut.py`, which passes with no power cut.
The last test of `tests/ledger/test_older_makers.py` has the cases that stay `uncertain`.

**Fix.** The second request is refused once every agent has reported since the cold start with no advance before that, no expected hypervisor is unheard, and nobody has reported
the VM's port. The first request itself goes on with less evidence. The rule hangs on `Ask.heedful`.

**Cost.** None. Until then the store cannot tell a power cut from a restore, and the answer stays `history-lost`, which the API's manual now says.

**Still open.** A second request that comes while a rack is dark keeps `history-lost`, even if it is repeated once every agent has vouched. It makes nothing.
The last test of `tests/ledger/test_rival_requests.py` shows it, and is expected to fail. In its control, the rack is back first. No fix was tried.
