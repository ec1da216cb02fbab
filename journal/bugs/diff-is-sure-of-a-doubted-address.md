# The diff calls an address `created` while a read says `unknown`

**Found by** an independent tester (a model), on real processes.

**How it showed.** A reserved VM was built with a card that hides its addresses, and its host then went silent or was retired. The diff had the VM `unknown`, but its address `created` or `changed`.

**Cause.** An earlier fix put such addresses into the diff from the export's rows, and left their state behind.

**Fix.** `diff._of_reservations` takes the state too.

**Cost.** None.

**Test.** `test_the_diff_doubts_its_address_when_a_read_does` in tests/ledger/test_reserved_on_plain_libvirt.py failed without the fix. The tester's script is right.
