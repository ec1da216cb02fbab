# The repair brings back a subnet's old gateway, and reconnects a port that was disabled

**Found by** an independent tester (a model), part: connectors. Open.

**How it shows.** Both come after step 9 of the checklist, with no lock and no warning.

- A subnet's gateway was changed after the dump. dnsmasq names the old one again, so every guest there loses its route when it renews.
  The agent reports `gateways`, but `Networks._add_subnets` reads that only for a range that the dump lacks.
- A port was disabled after the dump, as to cut off an abusive guest. It is wired again. The agent reports `cut_off`, but
  `Ports._of_server` uses that only to enable a port.

Seen once, and in no test: a VM that was rebuilt from an image with `hw_vif_model=e1000` has a virtio card after its next hard reboot.

**Promise.** 1 and 3. docs/openstack.md says that only what no machine knows stays as in the dump.

**Test.** The last two in tests/real/cloud/test_tenants_changes.py. A warning in the report would satisfy each.
