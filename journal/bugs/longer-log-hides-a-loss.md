# After an override that keeps a longer log, a refused request makes a VM

**Found by** an independent tester (a model). Fixed.

**How it showed.** A leader was cut off while 300 requests came in, and logged them alone. The other two replicas went on, and refused `order-77`.
Their disks were lost, and an override kept the old leader's log. `epoch advance` ran before the agent was back. `order-77` was then `created`.
If the leader was idle when it was cut off, no VM is made.

**The promise.** A `refused` request never makes a VM, also after an override. [Witnesses](../witnesses.md) says that an advance does not end the wait for them.

**Cause.** `note_hello` in `facts/witnesses.py` compares only indexes. In one run the lost history had reached 80, and the kept log nearly 600. So the agent's position
passes for one from before the cold start. Only the agent compares nonces, and in a new generation it does not.

**Fix.** `Hello` carries a hash of the position's nonce, which the store compares with its own. The nonce itself would let any store prove its continuity.
An agent that sends none vouches only within its generation. It costs eight bytes in each hello.

**Test.** tests/outsider/test_longer_log_hides_a_loss.py.
