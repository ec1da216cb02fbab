# A template's SCSI host device gives one writable volume to every new VM

**Found by** an independent tester (a model). Fixed.

**How it showed.** A template has an iSCSI volume as a `<hostdev type='scsi'>`. Two provisions, for two projects and with no volume, are both
`created`, and tgt shows both logged in to it. As a `<disk>`, the template is refused.

**The promise.** No volume is double-assigned. docs/provisioning.md: a template's "other disks must be read-only". The agent itself counts such a
device as an attachment.

**Cause.** `read_template` in agent/machines/hypervisor/template.py checks only `<disk>` and NVRAM. By reading, a writable `<filesystem>`, an NVDIMM's
file, a writable `<loader>` and a drive in `<qemu:commandline>` pass too.

**Fix.** Another fix had ended it by the time that it was reported: `read_template` refuses a writable SCSI host device, folder, flash or NVDIMM.

**Cost.** None.

**Test.** tests/real/machines/test_template_shares_storage.py, with its control.

**QEMU's arguments.** `options.may_write` refuses a template whose `<qemu:commandline>` has a writable drive, flash, folder or shared file of memory, or an option that it does not know.
Of a key that is repeated, the last now counts, as it does to QEMU. tests/machines/test_easily_misread.py has the shapes.
