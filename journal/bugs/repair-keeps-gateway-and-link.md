# The repair brings back a subnet's old gateway, and reconnects a port that was disabled

**Found by** an independent tester (a model), part: connectors. Fixed.

**How it shows.** Both come after step 9 of the checklist, with no lock and no warning.

- A subnet's gateway was changed after the dump. dnsmasq names the old one again, so every guest there loses its route when it renews.
  The agent reports `gateways`, but `Networks._add_subnets` reads that only for a range that the dump lacks.
- A port was disabled after the dump, as to cut off an abusive guest. It is wired again. The agent reports `cut_off`, but
  `Ports._of_server` uses that only to enable a port.

Also, a VM that was rebuilt from an image with `hw_vif_model=e1000` has a virtio card after its next hard reboot.

**Promise.** 1 and 3. docs/openstack.md says that only what no machine knows stays as in the dump.

**Fix.** Each column that a machine shows is compared with the dump.

| The machines show | The repair |
| --- | --- |
| Another gateway | Writes it, and takes it out of the pools. If DHCP names none or several, its hosts' agents stay stopped |
| DHCP on a subnet or network that had none; another MTU | Writes it |
| A range that overlaps the dump's, as of a subnet made anew | Locks its VMs. The DHCP hosts' agents stay stopped |
| A port that was wired and is cut off | Disables it, and lists it. One that was never wired, or whose VM an earlier repair locked, is connected and listed |
| Another card model, disk bus, SCSI model, firmware or machine family | Writes it into the VM's system metadata |
| Another address in the firewall, while nova's metadata still lists the old one | Takes the old one from the port, or locks a stopped VM |
| Another image | Checks the domain for hardware that is not restored, as for a newer VM |

**Cost.** A host does not show why a port is cut off. One that neutron's agent cut off on a stale database stays so until it is enabled.
An unusual VM that was unshelved before the dump looks rebuilt, and is locked.

**Test.** The last two in tests/real/cloud/test_tenants_changes.py.
Further cases are in tests/openstack/test_kept_from_the_dump.py.
