# With overlapping subnets, `resolve ip` lapses every time with "the conflict is over" while it stands

Found by an independent tester (a model), whose part was plans, the queue, actions and grants.

**How it showed.** Subnets s and t overlap on one network, and only t has a registrar. Rollcall makes a VM in s, and binds its
address in t. Another port takes that address in s. The queue's own `resolve ip --keep`, for Rollcall's port, lapses at step 1 with
"the conflict is over", and so does every new draft. With both ports in t it works.

**Cause.** The kept side includes the binding under t's id. `Grounds._to_duplicate` wants a conflict on the key of every kept row,
and a key that has only this binding has none.

**Fix.** The conflict is over only if none of the kept rows is in it. It costs nothing.

Test: tests/outsider/test_resolve_in_overlapping_subnets.py.
