# On an unchanged cloud, the repair marks a volume read-only in cinder if it is in a CD-ROM drive

**Found by** an independent tester (a model), part: the fixes to the OpenStack repair and to reading backups.

**How it showed.** On the real programs, the dump and the domain both had a volume as `hda`, a `cdrom` on `ide`, attached `rw`.
The repair replaced the attachment with an `ro` one and wrote `readonly = True` to `volume_admin_metadata`, which outlasts the
attachment. The report says only "Corrected". As a plain disk it was left alone. docs/openstack.md says that whatever has not
changed is restored exactly, however unusual.

**Cause.** libvirt marks every CD-ROM `<readonly/>`. `attachments._is_attached_anew`, which is new, takes that for a change of
`attach_mode`.

In tests/openstack/test_second_look.py: test_a_volume_in_a_cdrom_drive_is_not_made_read_only.

**Fix.** A CD-ROM shows no mode, so the dump's stays, and a new attachment gets `rw`, cinder's default. A mapping that the repair
writes for such a drive now has the `device_type` `cdrom`; it had `disk`
(test_a_new_volume_in_a_cdrom_drive_is_mapped_as_one). On the real programs the unchanged cloud's attachment now stays as it is.

**Cost.** A read-only flag that was set since the dump on a volume in a CD-ROM drive is lost: no machine shows it.
