# `diff` calls every port and attachment changed if the backup leaves out their host

**Found by** an independent tester (a model), part: plain libvirt.

**How it shows.** ports.csv and attachments.csv have no `host` column. For an untouched VM, `diff` shows each as `changed`, with
`host: (none) -> hv-1`. So every customer seems to have changes. Seen on real libvirt.

**The promise.** docs/backups.md says that such a `host` is taken from its VM's row.

**Cause.** `queries/diff.py` compares the blank cell.

**Fix.** A blank is no value. `diff` compares with the host of the VM's row, and shows that as the former one if the VM has moved. It costs nothing.

**Test.** In `tests/ledger/test_plain_hosting.py`: `test_a_port_whose_host_the_backup_leaves_to_its_vm_has_not_changed`.
