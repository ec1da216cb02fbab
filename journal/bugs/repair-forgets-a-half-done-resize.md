# A repair forgets a resize that was cut short

**Found by** a developer (a model), from nova's source, on a lead about second repairs. Fixed. It was not run on real services.

**How it showed.** With a dump that has the task `resize_migrating` and a stopped domain, the script made the VM `stopped` and left it unlocked.
nova has by then renamed its folder to `UUID_resize`, and the copy may be missing or partial. nova puts the folder back when it starts, but only if the task is still there.
So the owner could start the VM on half a disk, and a later resize would erase the good one.

**Cause.** The repair drops every task. It took a domain as proof that the task had ended, which only a running one is.

**Fix.** Such a VM is locked until an operator unlocks it, and the report names the folder. That also holds if its host is silent, since no later dump has the task.
A resize that only awaited its owner's word stands, as before. The report now says so, and its `migration_context` is cleared even if an earlier repair had put the VM in `ERROR`.

**Dropped.** Keeping the task, so that nova reverts. With an old dump, that would put back the folder of a later resize, or restart a guest.

**Cost.** A VM that was in mid-resize in an old dump, and has been stopped since, is locked needlessly.

**A newer resize.** A resize that began after the dump, and that the loss itself cut short, is in no dump. So while nova does not run free, the agent lists the VMs that have such a folder,
as its host's `resizing`. Making the whole host unsure, as a folder with no domain does, lost: every resize that awaits its owner's word has one, and would have stopped the repair.
A shared folder is listed once a minute, by another process and within 2 s, so that a dead server blinds no host.
The repair locks each such VM that has no guest, until a later repair finds the folder gone, and never takes it for deleted. If a host could not list its folders, that goes for all of its stopped VMs.
A VM that runs is only named, since it has its disk. A stopped one whose resize only awaits its owner is locked needlessly.

**Test.** tests/openstack/test_resizes_under_way.py. The agent's side is in tests/machines/test_unseen.py and tests/real/machines/test_shared_folders.py.
