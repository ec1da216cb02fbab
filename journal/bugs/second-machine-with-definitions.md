# A cloned disk that still defines the first machine's VMs makes them read `absent`

**Found by** an independent tester (a model), part: recent changes to the ledger.

**How it shows.** A hypervisor is silent, and its VM runs on. A second machine starts from a copy of its disk, so it has the credentials and the VM's
definition, stopped. The VM reads `live` and `stopped`, and the queue is empty. Somebody deletes the definition on the copy. The VM reads `absent`, and its
volume is given to a new VM.

**Promise.** Promises 4 and 5. docs/promises.md: if the first of two agents is silent, "what the second lacks reads `unknown`".

**Cause.** The ledger knows that this is another machine, but `stays.take_untold` opens a flight only for what its first report lacks (`thing not in after`).
What the copy also has passes for the very VM, so the copy's later deletion ends it. By the code, the same holds for volumes and bindings that a copy
has at first and drops later: `displaced.keep` keeps no record if nothing was lacking.

**Exports too.** A copy of a storage node has its volumes and no exports, as tgt keeps those in memory. A volume that the first node still exports to a
dark hypervisor is then given to a new VM, with nobody's action. `changes._change_rows` doubts the host only if a *volume* is lacking.

**Fix.** The second machine takes nothing over. It gets a source of its own (`sessions._vacancy`), so the first stays a silent source with all
that it last reported, and the rules for clones do the rest: one queue item, and `retire --host`. Each machine that returns finds its own source.
`stand_ins` retires the second once it has turned up under its own name and the first is back.

**What failed.** The earlier fixes let the second take over, and doubted what it lacked: VMs, then volumes and bindings, then exports, then VMs that
it had stopped. That still missed a lacking attachment, whatever both reported alike and the copy dropped later, and whatever the first gained while silent.

Those cases stay in `displaced`, since stored logs were written by them. The new rule hangs on `Opened.by_machine`, which gateways now always set.

**Cost.** A new board or first card, or an installation made anew with no reboot, takes one `retire --host`. Until then that host's VMs read `conflict`
and its subnets wait for it. An empty copy that is only stopped takes that command too.

**Test.** `tests/outsider/test_second_machine_with_definitions.py` and `tests/ledger/test_second_machine.py`. The outsider's tests waited for the
copy to be `covered`, and now wait for its report. One expected `moving`, and now `conflict`. The simulator's agents name no place; with one patched in,
270 seeds showed no fault of this rule.
