# A half-made VM from a silent host reads `created` after a power cut

**Found by** an independent tester (a model). Fixed.

**How it showed.** Two hosts said `starts=last`. One's agent died during a create that had only defined its VM, stopped and with no port.
That definition was moved to the other host. After a restart of every replica the request was saved as `created`, with a port and an address that
the VM never had. Once the first agent was back, another request was `created` with that address. If the agent reports the broken create before it dies,
the request stays `uncertain`.

**The promise.** `created` means that the VM was made with the ports given. No address is given out twice.

**Cause.** `whole` in `rules/grants/made.py` takes a create for unbroken unless it is known to be pending. But only its own agent can tell of that.
`_keep_doubts` in `facts/eras.py` notes only jobs that are `UNCERTAIN`, and not one that had leave and has no outcome. When the agent does tell,
`pending.creates` passes over it, since the VM is `created`. By reading, a restore that loses the job does the same.

**Fix.** Outside libvirt, `made_with` or a stopped VM counts only once the host of the create has reported in this era.
If the request names no host, every hypervisor must have, since a lost history may have chosen any.
To note every create that had leave would have left each power cut with requests that only `abandon` ends. See [pending actions](../pending-actions.md).

**Cost.** Beside a silent hypervisor, an earlier era's request stays `uncertain` if its VM was never seen whole and running.

**Tests.** tests/outsider/test_unheard_half_made_vm_is_created.py and tests/ledger/test_broken_creates.py.
