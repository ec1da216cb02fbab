# Actions assumed the lab's libvirt

**Found by** independent testers (models), from other projects' bug reports. Fixed.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Where libvirt needs SASL, as under oVirt, the host was read, but every action failed with "No worthy mechs found" | `libvirt.open` offers no kind of credential, so libvirt fills in none from its file | Every connection offers a name, a password and a realm, and asks no person |
| There, a hold went ahead as if the host had no guests | Any failure to connect passed for a stopped libvirtd | A refused login lists the guests read-only, and each then hides its AUTODESTROY flag |
| With `dynamic_ownership = 0`, as under OpenNebula, QEMU could not open a new root disk | The file was root's, with mode 600 | It goes to the user and group in libvirt's capabilities |
| A transient guest kept a definition after `stop` and `start` | `stop` defines it, or it would vanish | The definition has a note, and `start` removes one that has it |
| Under Red Hat's ports, no migration named its destination | The range was a constant | `qemu.conf` is read as libvirtd sees it. The default range counts too, since the destination chooses the port |

The folder's owner was the first idea for the root disk. But a folder may be root's with QEMU's group, and libvirt says exactly whom it runs guests as.
A file server that takes root for nobody still refuses the new file, and the create fails with that reason.

The first version made the guest's next power-off read as a deletion, since the agent heard an undefine and then a destroy. So the agent now expects its own undefine.

Keeping a stopped transient guest's XML in the agent's folder lost. The VM would vanish from its host's report, and its undo would depend on that folder.
If the cloud itself starts the stopped guest, the definition stays until a plan stops and starts it.

**Tests.** tests/real/machines/test_sites_own_libvirt.py.
