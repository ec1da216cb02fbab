# After a new signing key, an agent that had lost `state` obeyed an older generation

**Found by** an independent tester (a model). Fixed.

**How it showed.** Copies from before an `epoch advance` were restored, an agent lost only its `state` folder, and the signing key was
replaced. The agent restarted, obeyed the older generation and created a VM. Before that, the store took its refusal for unproven.

**Cause.** The generation kept in `credentials` and /run, and the one that a refusal shows, were checked with the present key alone.

**Fix.** `past_generation` also accepts a key that the present one has ended, for the agent's floor, for the files that keep it, and for
the gateway. It is never a reason to obey. An ended key may have been stolen, so its number counts only up to 2^62, which is as far as the
store heeds an agent, and `epoch advance` passes it. New credentials and bundles carry the list of ended keys, so an agent that gets its key
from a bundle has it from the start.

**Not chosen.** Dating the replacement, and ignoring the old key against generations numbered after that date. Numbers can run ahead of the
clock, and then a real rollback would go unnoticed.

**Cost.** Whoever has both an ended key and a host's valid certificate can close provisioning until `epoch advance`, and again until that
host is revoked. The refusal names the host.

**Test.** tests/agent/test_succession.py. The tester's script now passes.
