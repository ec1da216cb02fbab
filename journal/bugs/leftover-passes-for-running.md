# The bulk plan for a migration's leftovers deletes the running VMs

**Found by** an independent tester (a model), on libvirt.

**How it shows.** Since the backup, VMs were moved with `virsh migrate --live --persistent` and no `--undefinesource`. Each runs on its new host, and is
shut off on the backup's. `plan conflicts stopped-duplicates` finds nothing to do. With over ten, the queue says that they "run on more than one or on none",
and first offers `plan conflicts duplicate-vms --keep backup`. That plan deletes each running VM and keeps its leftover. It still needs an approval, which shows each copy's power.

**Cause.** A leftover has `power=migrating-out` and `leftover=true`. `rules/conflicts/troubles.py` counts that as stopped, but `_like` in
`queries/conflicts.py` read only `power`.

**Fix.** `power_of` is the one function for a copy's power, used wherever a side is classed, kept or described.

**Test.** tests/ledger/test_leftovers_in_bulk.py. Its control has plainly stopped copies.
