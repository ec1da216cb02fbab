"""nova's and placement's share of the repair: VMs, their flavors, disks and hosts."""
