# The repair locked an unchanged VM that had been unshelved before the dump

**Found by** a developer (a model), by reading, while fixing [a VM that was rebuilt before the dump](bug-old-rebuild-passes-for-new.md). It was reproduced on the sample dump only.

**How it showed.** The VM has an element that Rollcall does not know, such as a guest agent's channel, and nothing has changed. The repair locked it.

**Cause.** Its domain names the snapshot from which it was unshelved, so it passed for rebuilt, and a rebuilt VM's every element must be understood.

**Fix.** Those elements are not judged if the domain is no newer than the launch in the dump, its disk shows no other image, and its hardware is as recorded.

**A first attempt** did not count such a VM as rebuilt at all. Two tests failed, which stand for a rebuild by another image in the domain and leave its time alone.
So it still loses image properties that its domain lacks. That leaves its machine as it runs.

**Test.** `test_an_unchanged_vm_with_a_guest_agent_is_not_locked` in tests/openstack/test_hardware_that_stays.py. Its unshelved case failed before.

**Cost.** None measured.
