# After a restore, a repeated request still made its VM twice in a subnet with a registrar

**Ended by [eras](../eras.md).** A chosen id waits for every hypervisor, whatever the registrar says. A random UUID that a caller sends again under a new request id stays the caller's word.
The tests are in `tests/ledger/test_eras.py`. What follows describes the earlier rules.

**Found by** an independent tester (a model), part: recording under load, and the newest fixes.

**How it shows.** Copy the store, and run `provision --request order-77` in a subnet with a registrar. The VM's host goes silent. Restore the copy, and run
`epoch advance`. The same command answers `created` again, on another host, so two machines have one VM id, if any of these has happened:

1. The registrar's agent reported before its service was up, so the binding came in a later report. The store then has that binding.
2. An attribute of the binding has changed since the advance. Here too the store has it.
3. A registrar that the store does not trust has lost the binding, and the silent host is attested. (One that loses bindings which the store has seen, even of addresses in use,
   stays trusted. That also made a second VM, with the proof `registrar`, in the one run that showed the proof.)

**The promise.** 5, no VM id is given out twice, which holds through a restore once an agent has noticed. docs/cli.md: with `--request` "it makes one VM however
often you run it".

**Cause.** For 1 and 2, `inherited.possible_holders` counted a binding to the job's port only if its *current* row came in a baseline or before the cold start. For 3,
`inherited.unheard_in_reach` exempted every subnet that names a registrar which is not retired, even when the proof is `attested` and not `registrar`. See the earlier fixes
[for a registrar](restored-store-makes-a-vm-again.md) and [for none](attested-host-vm-made-again.md).

Each of those asked for a sign that the VM was made. A developer (a model) then doubled it with no sign at all: a trusted registrar had dropped just that binding, or
the operator repeated a `subnet add` that the restore had lost, and the request went into that range again.

**Fix.** The question is now what proves that an unheard hypervisor did *not* make it, and only that host's report does.

- Once an agent has proved the loss (`State.cold_before_loss`), no request is granted in a subnet that reaches a hypervisor unheard since. No registrar, `attest`, seal or
  `subnet add` changes that. The request ends as `history-lost`.
- A cold start and an advance with no objection may be a mere power cut. There a registrar stands in for the host only while it is trusted, and so does a range added since.
- In both cases any binding to the VM's port counts, in any subnet, whenever it came, and even if it has ended.
- While such a host is unheard, a replica makes no early choice, since the registrar's answer to its call may bring the binding.

Only proposals read the new field, so a stored log keeps its answers. A snapshot without it is treated as the second case.

**Cost.** After a proved loss, one dark hypervisor closes every subnet that reaches it, now also those with a registrar, although their scopes read as before. That takes its
report, `retire`, or a range whose `--rack` leaves it out. After a power cut and an advance, the same befalls only a subnet whose registrar is not trusted, and a VM id that was bound
before. While a host is unheard, each request takes one more commit. A first rebuild is as before.

**Not chosen.** To count only more kinds of binding, which misses one that is gone. To use the first rule with no objection too, which closes the subnets of a store that lost nothing.

**Tests.** `tests/outsider/test_vm_made_again_beside_a_registrar.py` and `tests/ledger/test_lost_request.py`. One in `tests/ledger/test_lost_history.py` required a grant beside
a registrar after a proved loss, which is the very grant that doubles a VM. It now requires `history-lost` there, and the grant once the host has reported or is retired.

**Still open** (the last test of `test_lost_request.py`, expected to fail).

- The advance came before any agent had objected, and a trusted registrar dropped the binding unseen, or the range was added again. A power cut leaves the same log, and promise 6
  owes it a grant. A range that is added again can also give out the silent host's address, but `subnet add` is the word that it was never used.
- The VM id is sent again with another subnet, which does not reach the host, and no binding to its port was seen. To stop that, one dark host would have to close the whole cloud.
- Under load (seed 51023), a developer (a model) saw the first case with another request for the same VM id, in a second subnet that reaches the host. The binding was at the first subnet's
  registrar, which was dark with its rack, so the store saw none. The first request then went from `created` to `refused`. No fix was tried. The first test of `tests/ledger/test_rival_requests.py`
  shows the second grant, and is expected to fail. In its controls, that registrar reports, or an agent objects before the advance.
