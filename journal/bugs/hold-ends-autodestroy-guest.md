# A hold ends a guest that was started with AUTODESTROY

**Found by** an independent tester (a model). Fixed, but for one case.

**How it showed.** The held daemon answered no keepalive. After 30 s libvirt dropped its connection, and destroyed the guest.

**Cause.** Nothing looked for that flag, which no query shows.

**Fix.** libvirt names the flag when it refuses a migration. So before a hold, the agent asks for a migration of each running guest that is not nova's, with arguments
that can never work, and refuses the hold on that answer.

| Other option | Result |
| --- | --- |
| Answer the keepalives for the daemon | Not built. The hand-back kills the daemon, and the guest would end then |
| A made-up driver as the destination | Tried. libvirt refuses that as the same host, before it looks at the flag |
| Refuse whenever the answer is not clear | No host with a snapshot or a passed-through device could be fenced |

**Still open.** libvirt gives only its first reason. If the guest could not migrate anyway, or libvirtd answers in another language than English, the flag stays hidden and the hold ends the guest.
`test_nor_if_that_guest_could_not_migrate_anyway` is expected to fail.

**Cost.** Two errors in libvirt's log for each such guest.

**Tests.** tests/real/machines/test_only_what_was_asked.py. The tester's script `hold_ends_autodestroy_guest` and its control pass.
