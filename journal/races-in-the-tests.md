# Why did CI pass once and then fail on the same commit?

Twice a whole run failed in one test that had just passed. With 7,100 tests and 78 labs, each such failure is too rare to find by
running it again. So the harnesses were read for races, and each kind was ended in one helper. **Only the first kind and the last were seen to fail.**
The others were found by reading, and how often they would have struck is not known.

## The kinds

| Race | Where it was | What ends it |
| --- | --- | --- |
| A process ends between being listed and being asked or killed | The store forks for lists and exports. Killing a store kills its forks too, so the next `kill` in the loop could fail | `below`, `those` and `send` in `tests/live.py` |
| psutil's `process_iter` keeps its objects between calls, and here process numbers are used again after 32,768 | The bundle's agents. A fork of an agent was also counted as one | `live.everywhere` |
| A killed replica's children still hold its disk and ports | The command line's tests waited for the supervisor alone. `Cloud.kill` waited for no child if the group had been killed just before, and took a zombie with threads for ended | `live.end` |
| A file is renamed while its folder is copied | Old disks, and the storm's clone of a running agent | `live.copy_folder` |
| The same, since SIGSTOP does not stop a process at once | **The drill's own** copy of old disks | It waits until every thread has stopped |
| There is no leader just now | `cloud.kill(cloud.leader())` and the like | `leader` waits |
| One request meets an election, or is shed | About 100 calls that took the body of any reply for the answer | `Cloud.read` and `write` repeat after no reply, 429 or 503, as the manual says |
| A timeout of 0.5 s that was meant for the answer also covers the handshake, so nothing is sent | Seven tests that leave a request open, with up to 2.5 s | `Cloud.give_up_on` |
| The store has not noticed a kill, so the next agent seems to be back already | Seven set-ups that give an agent another `act`, and one lab | `Cloud.silence` |
| A port is bound, closed and used later | The agent's and the hub's tests | `tests/ports.py` |
| A file is read while it is written | The machines' notes of their acts | Only whole lines count |
| neutron has killed dnsmasq when its server is lost | Two labs | They wait for the new one |

Smaller ones: `select` fails above descriptor 1,023, one property test had Hypothesis's check for slowness on, and a test ran slow actions
under the host names `a` and `b`, for which every other test's new agents then waited.

## What was not done

- **Running a failed test again.** It would hide the product's own races.
- **Repeating inside `get` and `post`.** Some tests expect a 503, and some wait under a promise's limit, which a repeat inside the wait could outlast.
  Those keep the single request. A reply is never repeated for what it says: an `unknown` stays one.

## What can still fail by chance

- An estate's events have fixed times, and expect an answer a few seconds later. A stall that long fails them.
- So does a stall that makes a host silent just before a read that expects `live`.
- `test_bulk` must strike while a backup is sent, which takes 1.1 to 1.7 s. `test_early_order` had only 0.62 to 1.04 s, so its command is now paused during each look at the store.
- Other clouds' labs may lose their databases while one of neutron's agents is at work. We know of no sign that they are all idle.

## Three failures of one commit

One commit passed a whole run, and then failed two others in three ways that had nothing to do with load.

| Failure | Whose fault | Fix |
| --- | --- | --- |
| A child ended while it was listed | The harness | Above |
| A right `conflict` just after a cut healed | [The checker](harm-and-evidence.md#where-two-answers-are-right) | It expects delayed reports. The saved record failed before, and passes now |
| `request-reused`, and later a grant for the same terms | [The store](bugs/reused-was-not-final.md) | That error is now final |

A retry of failed tests would have hidden the third. `make test` now also seeds its workers' hashes, so that a seeded test is the same in each run.
A second reader (a model) preferred a new seed each time, to find bugs of order. The processes that tests start still get random ones, and the simulator compares several.

## A migration that was refused its connection

Now and then nova's live migration failed in a lab's set-up, with "unable to connect to server at 'hv2:49152': Connection refused".
We first suspected the VMs that boot on that host at the same time. But libvirt's ports for migrations lie in the range from which Linux numbers outgoing connections.
libvirt finds 49152 free, and starts QEMU. If one of the host's daemons has connected from that port meanwhile, QEMU silently listens on IPv6 alone.

Holding the port by hand gave the same refusal. We have no record of the failed run's sockets, so that it had this cause is inferred. Each node now reserves those ports.

## A cloud that was lost just after a migration

On 2026.2 under Open vSwitch, a migrated VM's addresses read `unknown` in three runs of six. nova had ended the migration, and the lab lost its databases before neutron's agent had wired the port.
So no machine showed its network, and `unknown` was right. The scene now waits for that agent.

## A copy of a log that lacked an applied entry

A model found this by reading test_members_through_faults. It saw a decision in replica 0's audit log, killed that replica and copied its log.
But a store applies an entry once a majority has synced it, which need not include its own replica. With 1 s added to that replica's syncs, the copy lacked the decision in 3 runs of 3.
The test now waits until the entry is in that log's files, and passes 3 of 3 with the same delay.

test_unread_orders used `select` again. With 1,100 open files 8 of its 16 cases failed, and with `poll` none does.
