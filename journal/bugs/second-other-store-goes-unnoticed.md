# A store that has known one loss overlooks the next other store

**Found by** an independent tester (a model). Fixed.

**How it showed.** A store had once replaced another, was handed back, and stood by. While it was down, a further store gave a random UUID to a VM on b.
The standby then took over with b silent. Both other agents remembered that further store. A request with the same UUID was `created` on a, so two VMs had one id.
A standby that had replaced no store before makes no second VM.

**The promise.** No VM id is given out twice. docs/evidence.md: in a store that replaces another, a random UUID "needs every hypervisor to answer once".

**Cause.** `note_hello` in `ledger/gaps.py` heeds another store's name only while `may_have_lost` is false. That flag stays for good, also after a restore or an agent's
lost disk. But `unsearched`, which guards UUIDs, ends with the incident, and is then never set again.

**Fix.** The name is heeded anew in each era, and after each incident that found all its VMs. A random UUID then waits for every hypervisor again.

**Test.** tests/outsider/test_second_other_store_goes_unnoticed.py.
