# A logical volume that is renamed while in use is given to a second VM

**Found by** an independent tester (a model). Open.

**How it showed.** A VM runs on the volume `a`, over tgt. An administrator runs `lvrename` to call it `shop-data`, which the guest does not notice. A
provision with `shop-data` is `created`, and tgt has two logins on one device. The lab has no device mapper, so the test moves the file that stands at
the volume's path, as udev would.

**The promise.** No volume is given out twice. docs/machines.md: "`tgt` reports a volume as exported to whoever is logged in", and what a source
cannot place is a doubt.

**Cause.** tgt keeps the device open, and shows the path under which it opened it. `Targets.read` in agent/machines/storage/tgt.py looks targets up by
each volume's present path, and drops in silence one with a login whose path leads nowhere. The hypervisor still calls the disk `a`.

**A fix to try.** Doubt the node's volumes while a target's path under `devices` is no listed volume's, or match by the devices that tgtd has open.

**Test.** tests/real/machines/test_renamed_volume_loses_its_export.py, with its control.
