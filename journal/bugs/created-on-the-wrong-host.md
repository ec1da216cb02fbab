# A restored store answers `created` with a host that never had the VM

**Found by** an independent tester (a model), part: clients' records under load. It first showed after `override --keep-this-history`.

**How it shows.** A request is open when the store is copied, with `a` chosen. `a` falls silent, so the store makes the VM on `b`, with the same address.
The copy is restored, and the epoch advanced. The same request now answers `created` with `host` a, although only `b` has ever reported the VM.

**The promise.** docs/api.md: `created` means "The VM exists, with the `host`, `port` and `ip` given". A repeat after a restore may be `uncertain`, but not wrong.

**Cause.** For a revived job, `made.whole` returns `job.host if job.ip in ips else ran[0]`. It takes the same address to show the same try, but a further try
on another host usually gets that address again. It does not ask whether `job.host` is in `ran`.

**Fix.** The copy's host is named only if it has reported the VM. This hangs on `Map.wary`, so a log of 0.4.0 gives the answer that it gave.

**Cost.** If the VM was made on the chosen host and has moved, and only its new host has reported, `created` names the new one.

**Test.** `tests/outsider/test_created_on_the_wrong_host.py`.
