# A silent host blocks a random VM id whose first request this very store refused

**Found by** an independent tester (a model), part: recent fixes.

**How it shows.** One hypervisor is silent, and the subnet has a registrar. A request with a random UUID binds its address, its create fails, and it is
`refused`. The caller asks for the same VM on a healthy host, under a new request id. That is refused too, for as long as the hypervisor is silent.
The store was never restored. A host that dies between the bind and the create would itself be the silent one.

**The promise.** 6. docs/evidence.md, rule 7: only an id that is not a random UUID waits for every hypervisor. And `refused` proves that the first request made nothing.

**Cause.** `proofs._prove_vm_id` doubted any id whose port is bound before the job's first try, even if this store made the binding and refused that request.
By the code, its next step is then "Use a random UUID (version 4) as its id", which the caller did. The way out is a new UUID.

**Fix.** That rule was removed when [the refusal of a lost request](restore-refuses-made-vm.md) got a narrower one: a random UUID needs no proof. No cost.

**Test.** `tests/outsider/test_retry_after_a_bind.py`.
