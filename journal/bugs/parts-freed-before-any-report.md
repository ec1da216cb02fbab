# A new VM's address was freed before any report had named it

**Found by** an independent tester (a model). Fixed.

**How it showed.** A VM left its host before the store had heard of it. Its restarted agent then said done, or the host was retired. A sealed subnet gave the address out again.

**Cause.** A job let go of everything when it ended.

**Fix.** `requests/unreported.py` holds each part that no report has named, until one does, or a later roll call of every hypervisor has ended. That waits for `gap_s` by itself.

**What lost.** Keeping the job open would have undone `created` outcomes when an old log is replayed.

**Cost.** Beside a silent hypervisor, such a part stays held until `abandon`.

**Tests.** tests/ledger/test_unseen_outcomes.py. The tester's `created_address_lost_in_restart` and `retire_frees_address_in_flight` ran right afterwards, unadapted, and so did their controls.
