# A suspended VM's address is given out if its card was plugged in live

**Found by** an independent tester (a model), part: sources.

**How it showed.** A routed card with 10.1.0.77 was attached with `--live`, and the VM saved with `managedsave`. A provision got
10.1.0.77. The VM resumed with the same address.

**Cause.** `watch._read` takes only the disks from the saved image's definition, and not its cards.

Shown by `test_a_suspended_vm_keeps_the_address_of_a_card_that_was_plugged_in_live` in tests/real/machines/test_plain_libvirt.py,
which passes with `ROLLCALL_CONTROL=1`.

**Fix.** The saved image's cards are held like those of a next boot.

**Cost.** None.
