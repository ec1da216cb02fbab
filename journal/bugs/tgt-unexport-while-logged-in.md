# A client loses its access while it is logged in

**Found by** an independent tester (a model). Fixed.

**How it showed.** The target admitted it by address, and `clients` named it by initiator. `plan leftovers` emptied the list.

**Cause.** Only the names of the login and the entry were compared.

**Fix.** No entry is removed that may have admitted a login.

**Cost.** None.

**Tests.** tests/real/machines/test_odd_layouts.py. The tester's script `tgt_unexport_while_logged_in` and its control pass.
