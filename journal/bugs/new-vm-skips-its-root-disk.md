# A new VM boots its template's CD or disk

**Found by** an independent tester (a model). Fixed.

**How it showed.** It did with a boot order on each device, and with a read-only seed disk.

**Cause.** The root disk had no place in the order, and to libvirt `hd` is the first disk only.

**Fix.** Each device gets its own place: the root disk first, then the template's order.

**Cost.** None.

**Tests.** tests/machines/test_boot_order.py. The tester's scripts `template_boot_order_skips_root_disk` and `new_vm_boots_templates_disk` pass, with their controls.
