# A VM was created without its volume

**Found by** an independent tester (a model). Fixed.

**How it showed.** A script exited with 0 before its disks showed. The request was `created`, and a second VM got the volume.

**Cause.** The agent looked for the VM and its addresses alone.

**Fix.** A create is done only once every row has shown, by [the table of results](../outcomes.md).

**Cost.** Such a request is `uncertain` until its disks show.

**Tests.** tests/agent/test_results.py. The tester's `created_without_its_volume` ran right afterwards, unadapted, and so did its control.
