# After the repair, a VM that was rebuilt for q35 and has a config drive cannot start again

**Found by** an independent tester (a model), whose part was the newest fixes of the OpenStack repair. Fixed.

**How it shows.** A VM has a config drive and nova's default machine type. After the dump, its owner rebuilds it from an image with `hw_machine_type=q35`.
The repair corrects its image and machine type, and leaves it unlocked, with no warning. A hard reboot then stops the guest and leaves it in `ERROR`:
"IDE controllers are unsupported for this QEMU binary or machine type". By reading, so does a stop and start.

**Promise.** docs/openstack.md: the repair corrects "a rebuilt VM's image and its card and disk models", and locks a VM whose record is not whole.

**Cause.** A rebuild removes every `image_*` row of the VM's system metadata, and the repair only overwrote a few. nova records `image_hw_cdrom_bus=ide`
when it first builds the VM. That row stayed beside the new `image_hw_machine_type`, and q35 has no IDE.

**Fix.** The repair writes a config drive's bus, also for a newer VM or one that boots from a volume, and records a drive that a new image has demanded.
`properties.py` sorts the other properties that nova's libvirt driver reads:

| Property of the former image | The repair |
| --- | --- |
| An IDE bus on q35; a SCSI model, guest agent, watchdog, TPM, secure boot, several queues, Windows' clock and the like, which the domain lacks | Removes it |
| An unusual video card, input bus, CPU topology, HPET or number of serial ports, which no agent reports | Locks the VM and names the property, if its image or machine type has surely changed |
| NUMA, pinning and huge pages | Keeps it: nova refuses a rebuild that changes these |

A rebuilt VM whose cards have gained queues is locked too. An agent of 0.3.0 reports no `features`, so most of the first row then counts as the second.

**Not chosen.** Removing every row, as nova does. A new image is often the next version of the old one, with the same properties.

**Cost.** A rebuilt VM of the second row needs an operator. In a cloud with SPICE that is every rebuilt VM, since nova records `qxl` there.

**Test.** tests/real/cloud/test_rebuilt_machine.py and tests/openstack/test_former_image.py. A Windows image does not start in the lab, which has no KVM,
so only the SQL is checked for that.
