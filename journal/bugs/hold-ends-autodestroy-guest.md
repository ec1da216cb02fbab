# A hold ends a guest that was started with AUTODESTROY

**Found by** an independent tester (a model). Fixed.

**How it showed.** The held daemon answered no keepalive. After 30 s libvirt dropped its connection, and destroyed the guest.

**Cause.** Nothing looked for that flag, which no query shows.

**Fix.** libvirt names the flag when it refuses a migration. So before a hold, the agent asks for a migration of each running guest that is not nova's, with arguments
that can never work, and refuses the hold on that answer.

| Other option | Result |
| --- | --- |
| Answer the keepalives for the daemon | Not built. The hand-back kills the daemon, and the guest would end then |
| A made-up driver as the destination | Tried. libvirt refuses that as the same host, before it looks at the flag |
| Refuse whenever the answer is not clear | No host with a snapshot or a passed-through device could be fenced |

**A hidden flag.** libvirt gives only its first reason, in its own language. A snapshot, a device that cannot migrate or a hung QEMU hid the flag, and the hold ended the guest.
Now only the codes of the checks that follow the flag's count as clear. Any other answer refuses the hold if the guest may be tied: a daemon or its child has a connection to libvirt,
and both ends' processes are older than the guest. `no_autodestroy` is the operator's word that ends this. Another language was not tested, since the labs have no translations.

**Cost.** Two errors in libvirt's log for each such guest. A site whose daemon stays connected, and whose guests have snapshots, needs that setting.

**Tests.** tests/real/machines/test_only_what_was_asked.py. The tester's script `hold_ends_autodestroy_guest` and its control pass.
