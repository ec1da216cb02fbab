# A power cut and a prompt `epoch advance` leave requests `uncertain` for good

**Ended by [eras](../eras.md).** Such a request is `lapsed` once every hypervisor has answered.
The tests are in `tests/ledger/test_eras.py`. What follows describes the earlier rules.

**Found by** an independent tester (a model), part: the record of clients under faults. Two loads with no restore each had 19 such requests.

**How it shows.** A request is open when every replica stops. They come back, and the epoch is advanced before every agent has reported. The request ends as
`uncertain` with `history-lost`, and stays so. It makes no VM, holds nothing and needs no operator, but its VM id is spent.

**The promise.** 6, what the evidence decides is decided. The fault table gave only an outage as the cost.

**Cause.** It is the price of [another fix](early-advance-revives-refused.md). Disks that were all restored look like a power cut, only an agent can tell
the difference, and none can object after an advance.

**Why it stays open.** Three stories leave this same log, and each answer is wrong in one of them:

| Answer | Wrong if |
| --- | --- |
| Go on, and create it | A lost history answered `refused` |
| `refused` | A lost history answered `created`, and the VM has been deleted since |

So no rule on the present log can decide it. Agents could be asked after the advance for the position that they had reached before it. That is a change of protocol, and
an agent would have to keep that position after obeying the new generation. It was not tried. The same doubt makes a refusal `uncertain`
[while a hypervisor is unheard](restore-refuses-made-vm.md), and [a grant that rests on its attestation](attested-host-vm-made-again.md) too.

**Test.** `test_a_request_that_was_open_through_a_power_cut_and_a_prompt_advance_is_decided` in `tests/ledger/test_lost_history.py`, expected to fail.
