# A reservation in capitals never ended

**Found by** an independent tester (a model). Fixed.

**How it showed.** A VM that was reserved under a UUID in capitals was built, but the request stayed `reserved`.

**Cause.** libvirt reports that UUID in small letters.

**Fix.** On a libvirt host, any other spelling of a UUID is refused with `vm-id-invalid`, which gives the right one.

**What lost.** Changing the id for the caller would break sites whose scripts print capitals, and the terms of stored requests.

**Cost.** Such a scheduler must change its spelling.

**Tests.** tests/ledger/test_unseen_outcomes.py. The tester's `reservation_in_capitals_never_ends` ran right afterwards, unadapted, and so did its control.
