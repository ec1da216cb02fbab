# Watching a hand-back by evidence

## The problem

Each batch was watched for 660 s, one role after another. At Larkspur's size that is 19 batches, or three and a half hours, for a recovery whose other steps take minutes.
An independent tester (a model) timed a real nova-compute, and found that the clock was also the wrong guard. The constant waited for a ten-minute task that in fact runs in the first minute.
It missed the tasks that first run after 2,400 s and 3,600 s.

## What the daemons do

Read in the installed source of Zed, 2025.1, 2025.2, 2026.1 and 2026.2. nova-compute's list of periodic tasks is the same in all five, but for one of 2026.2 that reconciles manila's access rules.
That one also runs in `init_host`, so before the first heartbeat.

| Task | First runs | Selects | Now |
| --- | --- | --- | --- |
| `_destroy_evacuated_instances` | Before the heartbeat | A local domain with an evacuation from this host | Foreseen |
| `_init_instance` | The same | This host's VMs with a task, or in the state `deleted` | Foreseen |
| `_sync_power_states` | Up to 55 s after it | Guests that run, and are `stopped` | Foreseen, and waited for |
| `_cleanup_running_deleted_instances` | The same | Local domains with a deleted row, whatever host that names | Foreseen, and waited for |
| Reclaiming, unrescuing, confirming | 60 s after the start | `soft-delete`, `rescued`, or a finished resize | Foreseen, and waited for |
| `_run_pending_deletes` | 300 s | This host's deleted rows that are not `cleaned` | Foreseen |
| `_cleanup_incomplete_migrations` | 300 s | Deleted rows with a migration in `error`, from or to this host | Foreseen. The tester's table lacked it |
| The image cache | 2,400 s | Bases that no recorded VM uses | Foreseen, and [the agent dates them](bugs/released-nova-erases-base-images.md) |
| Offloading | 3,600 s | `shelved` | Foreseen |
| Healing the network's cache | One VM a minute | Ports bound elsewhere than the VM's recorded host | Foreseen: the record's host must be the guest's |
| cinder-volume's cleanup | Before the heartbeat | Its rows in `workers` | Foreseen |

The first heartbeat comes 5 s after the random delay of up to 60 s has begun. So the tester's 90 s became 85.
The queries ignore whether a task is enabled, and how often it runs. So no setting is read, and a site with a longer delay loses only the second guard.

## Options

| Option | Nine batches of hypervisors, with a start of 70 s | Verdict |
| --- | --- | --- |
| 660 s each | 110 minutes, after ten batches of other roles | Kept for unknown releases and daemons |
| Pass at the heartbeat, on the queries alone | 11 minutes | Dropped. The queries are only as good as our reading, and know nothing of a site's patches |
| **The queries, and then the first round** | **24 minutes** | Built. Two guards that share no assumption |
| Begin the next batch while the last is in its first round | 12 minutes | Dropped. A shared fault would reach five hosts instead of one |
| Plant a wrong `power_state`, and see nova mend it | No gain: in a large batch some host always draws 60 s | Dropped. It also writes to a customer's record |

These are sums, not runs. Only the 70 s are measured.

**The forecast comes before the release,** so a wrong record now costs no guest at all, and keeps only its own host held. It is repeated every five seconds of the watch.
That takes the place of the tester's third condition, since nova's own stop is a task with no customer's request. A harm must be seen twice, because the store may trail a guest's own shutdown by a second or two.

## On real OpenStack

tests/real/cloud/planted_harms.py plants each harm after a verified repair, with nova's default intervals and its optional tasks on. These are single runs, two clouds at once on four busy cores.

| | Zed, Open vSwitch | 2026.2, OVN |
| --- | --- | --- |
| Twelve wrong records of nova's and cinder's | No such host was released | The same |
| Two planted just after the release | Stopped 10 and 11 s after it | Stopped |
| A wrong MTU for the DHCP agent | Stopped in its batch | No such agent |
| Seconds until an empty hypervisor, the first and the second were in service | 53, 122, 226 | 20, 105, 209 |

In one run nova came first, and destroyed the "deleted" guest 10 s after the release. So a record that goes wrong during a watch can still cost that batch's guests, as before.
The first harm planted for the DHCP agent was none: with DHCP turned off for every subnet, Zed's agent leaves dnsmasq running. Its counts then never matched, and the batch rightly fell back on the clock.

## Lanes

The first idea was one batch with a slice of each role, which needs no new state. But nothing in any database shows that neutron's maintenance worker has done its first round, so its 660 s would have delayed the first hypervisor.
So each role has a lane, with its own sizes. The server's watch of all hosts leaves out those that another lane is watching.

At first a stop held every lane. That would have frozen neutron for all customers over one hypervisor's fault, and its next start takes minutes. Now only that lane is held, no batch begins, and the others end their watch.

**nova-compute no longer waits for neutron.** The rule came from a [bug](bugs/watch-passes-before-the-harm.md): without neutron, nova puts off the destruction of a "deleted" guest until after the watch.
The forecast finds that guest beforehand. So the fleet passes while neutron reads OVN, and only the enabling of hosts waits. An unknown release still waits, and so does a hypervisor with neutron's agent.
Dropping the rule also dropped the only sign that the control plane had started, so a conductor's heartbeat and placement's answer now stand in.

**Empty hypervisors** are those with no guest, no port, and no VM in nova's database. Their forecast still matters, since on shared storage they can erase another host's folders.
Under a script they are watched like any other: nothing says that its daemon would not make a VM from a wrong record.

## The records

The export, the changes and the customers' reports took 8.8 s at a tenth of Larkspur, and nothing could start until they were written. With a repair nobody waits for them, so they are now written beside the release.
They are read from the store at once, before a control plane could have started. A file in the folder says that they are due, for a command that is killed.

## neutron's agents

The tester proposed to wait for the old flow cookie to go, which needs a new report from each hypervisor. The database has a simpler sign.
The Open vSwitch agent sends `start_flag` until its loop has been round once, and each such report sets `started_at`. The DHCP agent's count of networks was a wrong first guess: it counts the folders that it finds on disk.
Its count of subnets rises only as it configures them.

## Pacing

A start costs the conductor 3 to 7 CPU s. Its number of workers is in no database, so the pace comes from what is seen: how much longer the median daemon took to report than in the lane's quickest batch.
The next batch may be as large as would make that two minutes. A saturated conductor is the limit whatever the size, so this costs no throughput, and should keep its queue far below a call's 60 s.
The slowest daemon was ruled out as the measure, since one host with many guests would shrink every batch. This is tested only against a stand-in.

## Other control planes

A script gets a fifth verb, and a map can say all five in SQL. Their word on the first round ends the watch a minute later. No word, or a failure, leaves the clock in charge.
