# A hold leaves a migrating guest paused for good

**Found by** an independent tester (a model). Fixed, but for the holds of a hand-back.

**How it showed.** An old daemon that is not nova led a migration, and was held. The guest ended up running nowhere.

**Cause.** Only nova's migrations refused a hold, and only as of the last scan.

**Fix.** Any migration does. The sources are read afresh before the signal and again after it. If one has begun in between, the daemons that were just stopped are
resumed, and the hold fails.

**Cost.** Two more readings for each hold.

**From a third machine.** Its agent sees no guest. So the store sends no hold to a controller, switch or storage node while a guest of libvirt that is not nova's is migrating.

A third hypervisor falls under the same rule, unless all its daemons are OpenStack's. So on plain libvirt any migration ends the plan, and the rest must be held by another.
tests/ledger/test_hold_beside_a_migration.py has these cases. They were not run on real daemons.

**The last race.** A migration that a third machine begins after the last report. The daemon may begin one at any moment up to its signal, and only other hosts see that.
So no check before the signal can close the race. 

| Option | Outcome |
| --- | --- |
| Take back a hold that is on its way | It only narrows the race |
| **Call the hypervisors after the signal, and wake the daemon unless none has a migration** | Built, after it was first put off for needing a new kind of order |
| Refuse a daemon that has connections to two libvirts | A controller keeps one to each host, so none could be held |

The order `wake` comes with the hold's own approval. The agent takes it once, within 15 minutes, and only for its last hold, so a store cannot use it to release a daemon later.
It wakes just the processes that this hold stopped. `unhold` would not do: it [refuses](gaps-around-old-daemons.md) once libvirt's answer waits for the daemon.
A guest that is only `migrating-in` counts too, since its source may have finished. A new leader calls again. A plan that held only OpenStack's daemons calls nobody.

**Cost.** One roll call at the plan's end. Any such migration wakes all of the plan's daemons that could lead it.

**An agent that restarts** between its hold and the order used to wake nothing: the store sent the order only to the approval's boot, and the agent had forgotten both the approval and the processes.
Now the machine's side writes the processes to daemons-1.json before it signals them. The store sends the order to the host's present agent. One that has not yet acted on daemons takes it once,
with an earlier boot's approval of a hold on this host in this generation. Waking at every start, with no order, would have ended good holds too.

**An agent that stays away.** The store gave up after a minute, and the signature after 15. Now the plan stays open for as long as a guest migrates and such an agent is away.
The agent counts its 15 minutes only while it has a lease, and keeps a hash of the approval in its memory file until they are over, so a restart loses nothing.
A longer fixed time lost: it would let a store wake a daemon long after a good hold, and still be too short for some outage. A hold that ends by itself unless it is confirmed lost too, since each failure of the store would wake daemons.
The guest is paused until the agent is back, which costs time and nothing else. The plan's message says that SIGCONT ends that sooner. Such a plan does not delay a hand-back.

**An agent that has lost its `state`,** or has an old copy, no longer knew which processes it had stopped. A second file under /run would go with a container. Waking every stopped daemon would end earlier, good holds.
Now the kernel keeps the record, and the list has left daemons-1.json. A hold first sends SIGSTOP to each daemon that is stopped already. That signal stays pending, shows in /proc, and is discarded by SIGCONT.
So the last hold's daemons are those that are stopped with none pending. One that is slow to stop gets no second signal, which would mark it. If the file is lost, scripts are told to wake theirs as well.

**Two silent hosts.** Their agents may be down while the daemon still reaches their libvirts, so no report shows the migration.

| Option | Outcome |
| --- | --- |
| Hold no such daemon while two hypervisors are silent | Lost. Any dark rack would keep the old controller free |
| Dial the silent hosts from the controller | Lost. It proves nothing during a partition, which may heal |
| **Ask to whom the held daemon is connected** | Built. Its host's `calls` lists the far ends on libvirt's ports, or of an `ssh`. If two are no answering host's, while two hypervisors are silent, the plan wakes it |

A stopped process opens no connection, so this has no race. A manager that keeps an idle connection to two dead hosts is woken needlessly, until they are attested or it is stopped.

**A hand-back that stops** held its batch again with no look at other hosts. Now such a daemon's hold waits while any guest of libvirt migrates, as it does for a migration on its own host.

**What remains.** The holds that nobody has drafted have no last call: that of a stopped batch, and a [warrant's](../warrants.md). Either can freeze a migration that a daemon other than OpenStack's leads between two other hosts,
the first only if no report has shown it yet. Waking such a daemon is no plain gain. It was just seen to do harm, or has a database that lacks its VMs, and a paused guest can be resumed where a deleted one cannot.
Two independent readers (models) accepted that as a trade, and not as a proof. One proposed that the queue name such a daemon by its `calls`, which was not built.
All this was tested on the ledger, the agent's core and stand-in processes, and not with a real migration.

**Tests.** tests/machines/test_harmless_actions.py, and tests/handback/test_stop_beside_a_migration.py with the expected failure. The tester's script `hold_freezes_migrating_guest` and its control pass.
