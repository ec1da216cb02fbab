# A script's `unfiltered` is dropped if it is `true`, or has commas

**Found by** an independent tester (a model). Fixed.

**How it showed.** A hypervisor's script printed `"unfiltered": "n,m"` in its `hosts` row. A new VM got an address on `n`, with no registrar and no seal.
So it did with `true`. With `n m` the provision is refused.

**The promise.** Promise 4. docs/machines.md: such a network's subnets need a registrar or a seal, and a bad row makes the host blind.

**Cause.** `doubts.check` knows `unsure`, `omits` and `unseen`, but not `unfiltered`. The store takes each word for a network's id.

**Fix.** `doubts.check` refuses them there too.

**Test.** tests/outsider/test_misspelt_unfiltered_is_dropped.py, with its control.
