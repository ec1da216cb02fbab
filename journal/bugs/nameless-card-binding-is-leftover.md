# The binding of a running VM whose card has no port id is removed as a leftover

**Found by** an independent tester (a model), part: the last fixes.

**How it showed.** A VM that is newer than the backup had nova's metadata from before version 23, and no Open vSwitch port.
Its host had `unlisted_addresses = "witnessed"`, and an `exec` registrar bound its address to its true port id. That port read
`absent`. The queue called the binding left over, and `plan leftovers` unbound it while the VM ran.

**Cause.** Since [the fix for plain guests](plain-guest-closes-subnets.md) such a VM is unsure only of `port-ids`, which
`Cover._is_unsure` ignores. `unsure.hosts_hiding` doubts only ports whose VM is on record, and a binding names no VM. Nor does an
address join the two: the port's row says `addresses=unknown`.

Shown by `test_the_binding_of_a_running_vm_whose_card_has_no_id_is_no_leftover` in tests/real/machines/test_unseen_users.py, which
passes with `ROLLCALL_CONTROL=1`.

**Fix.** A nova VM's card with no id makes it unsure of `ports` again. Only other VMs say `port-ids`.

**Cost.** Such a VM closes the subnets in its reach that have neither a registrar nor a seal.
