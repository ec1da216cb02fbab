"""libvirt domains, joined with their switch ports and checked against the running QEMU processes."""
