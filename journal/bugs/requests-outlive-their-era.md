# A request acts in a later era than its own

**Ended by [eras](../eras.md).** The simulator fails on any create outside its request's era.
The tests are in `tests/ledger/test_eras.py`. What follows describes the earlier rules.

An *era* runs from one cold start of the store to the next. A request that was first sent in one may make its VM in a later one. The simulator sees that in about 43 of 100 `restores` seeds.

It breaks no promise by itself, and after a mere power cut it is what the caller wants. But a store cannot always tell a power cut from a restore, and so this is the root of
[a VM that is made again](restore-loses-a-departure.md), [a refusal that does not last](refusal-lost-in-a-restore.md) and [a wrong `created`](unnoticed-restore.md).

**What would end it.** A request's id that names its era. Only that era may then order or refuse anything for it.
