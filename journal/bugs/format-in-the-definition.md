# A stopped VM's volume is given out if only its definition gives the format of the image above

**Found by** an independent tester (a model), part: recent changes to the real sources.

**How it shows.** A stopped VM has the chain top, middle, volume. The top's header names the middle but not its format, as
qemu-img before 6.1 wrote it without `-F`. The definition makes up for that with one `<backingStore>`, and leaves the rest to
libvirt. The volume is given to a second VM. The first then starts, and both have it open. This breaks promise 5. Before
headers' formats were read, it was refused.

**Cause.** `overlays.bases` stops at a base with no format in the header above it. It starts only from the top disks, and never
from a `<backingStore>` of the definition, whose format libvirt does take.

**Test.** tests/real/machines/test_hidden_by_new_rules.py. With `ROLLCALL_CONTROL=1` the header has the format, and it passes.

**Fix.** A base is read as qcow2 unless the header above it names another format. The cost: under an old header, what a
guest wrote to a raw base can still hold a volume needlessly.
