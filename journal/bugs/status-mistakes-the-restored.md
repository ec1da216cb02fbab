# `status` says that only the replica that a restore missed went through one

**Found by** an independent tester (a model). Fixed.

**How it showed.** A store that had been restored once was restored again, but replica 2 was missed. The store waited, and said:
"replicas 0, 1 went through no override; replica 2 went through a restore among replicas 0, 1, 2 at Unix time …".
It asked for `--keep-this-history` on the replica whose history is to stay. Whoever wants the restore is led to replica 2, which would undo it.
With no earlier restore, the store starts by itself.

**The promise.** docs/replicas.md: `status` says what the store waits for, and the operator chooses the history by that.

**Cause.** A restore enters the lineage only with its first leader. Until then `choice` in `log/core/waiting.py` sees no override in that log, and a `Hello` did not tell of `is_restored`.

**Fix.** A `Hello` has that flag. `status` says that those replicas went through a restore that the others missed, and first offers the manual's remedy, which is to restore all again.

**Cost.** A byte in each heartbeat.

**Test.** tests/outsider/test_status_mistakes_the_restored.py.
