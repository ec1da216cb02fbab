# A template's SCSI host device gives one writable volume to every new VM

**Found by** an independent tester (a model). Fixed.

**How it showed.** A template has an iSCSI volume as a `<hostdev type='scsi'>`. Two provisions, for two projects and with no volume, are both
`created`, and tgt shows both logged in to it. As a `<disk>`, the template is refused.

**The promise.** No volume is double-assigned. docs/provisioning.md: a template's "other disks must be read-only". The agent itself counts such a
device as an attachment.

**Cause.** `read_template` in agent/machines/hypervisor/template.py checks only `<disk>` and NVRAM. By reading, a writable `<filesystem>`, an NVDIMM's
file, a writable `<loader>` and a drive in `<qemu:commandline>` pass too.

**Fix.** Another fix had ended it by the time that it was reported: `read_template` refuses a writable SCSI host device, folder, flash or NVDIMM.
A drive in `<qemu:commandline>` is not checked.

**Cost.** None.

**Test.** tests/real/machines/test_template_shares_storage.py, with its control.

**Still open.** The drive in `<qemu:commandline>` has an expected failure in tests/machines/test_still_misread.py.
