# A newer VM loses its CPU topology and video card

**Found by** a developer (a model), by reading. It was reproduced on the sample dump and export, not under real services.

**Symptom.** The record of a newer or rebuilt VM had neither, so a hard reboot would give it a socket for each CPU and a virtio card. It was not locked.

**Cause.** The agent takes any `cpu/topology` and `video` for plain, and reported neither.

**Fix.** It reports `cpu_topology` and `video_model` where they are not nova's usual ones, and the repair writes them as image properties. A topology that the flavor
gives is not written, since nova prefers the image's after a resize. Naming them in `features` would have locked every newer VM of a cloud that uses SPICE.

**Cost.** Two more attributes, on such VMs only. An agent of 0.3.0 reports neither.

**Test.** `test_a_vm_keeps_its_cpu_topology_and_video_card` in tests/openstack/test_settings_of_the_past.py.
