# A VM that was shelved again cannot be unshelved, and the report is silent

**Found by** an independent tester (a model). Open.

**How it shows.** The dump has a VM as shelved. It is then unshelved and shelved again, so nova deletes the first image of its disk and makes another.
After the repair it is neither locked nor named. Unshelving ends in `ERROR`: "the image … cannot be found". Its only disk is an image that no record names.

**The promise.** docs/openstack.md: "A value of the dump stays only if an old one is harmless."

**Cause.** `Servers._unreported` leaves an offloaded VM with the dump's `shelved_image_id`, and `repair/unconfirmed.py` lists no VMs.

**Test.** tests/real/cloud/test_shelved_again.py. Its control was shelved once.
