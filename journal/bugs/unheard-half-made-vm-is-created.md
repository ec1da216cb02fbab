# A half-made VM from a silent host reads `created` after a power cut

**Found by** an independent tester (a model). Open.

**How it showed.** Two hosts said `starts=last`. One's agent died during a create that had only defined its VM, stopped and with no port.
That definition was moved to the other host. After a restart of every replica the request was saved as `created`, with a port and an address that
the VM never had. Once the first agent was back, another request was `created` with that address. If the agent reports the broken create before it dies,
the request stays `uncertain`.

**The promise.** `created` means that the VM was made with the ports given. No address is given out twice.

**Cause.** `whole` in `rules/grants/made.py` takes a create for unbroken unless it is known to be pending. But only its own agent can tell of that.
`_keep_doubts` in `facts/eras.py` notes only jobs that are `UNCERTAIN`, and not one that had leave and has no outcome. When the agent does tell,
`pending.creates` passes over it, since the VM is `created`. By reading, a restore that loses the job does the same.

**A fix to try.** Let `_keep_doubts` note every create that had leave. For a request with no job, go by `made_with` or a stopped VM only once every hypervisor has answered in this era.

**Test.** tests/outsider/test_unheard_half_made_vm_is_created.py
