# What a guest wrote to a raw base is read as a qcow2 header

**Found by** an independent tester (a model), part: the agent, clients and connectors.

**How it shows.** A stopped VM's overlay rests on a local raw file, whose data begins with a qcow2 image that has a
backing name. That name is reported as a `live` attachment of the VM, which QEMU never opens. This breaks promise 5.

**Cause.** `overlays.bases` checks only the top's format, and ignores the backing format in each header. So a guest's
data chooses which path the agent reports or opens.

**Test.** tests/real/machines/test_overlay_bases.py, with `-k test_what_a_guest_wrote`. With `ROLLCALL_CONTROL=1` it
leaves out the trigger, and passes.

**Fix.** `overlays` reads the backing format from the header's extension, and stops at an image that is not qcow2. A
first attempt also stopped where no format is stated, which [gave a volume out](format-in-the-definition.md).
