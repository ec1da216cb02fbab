# Starting neutron before the repair

At Larkspur's size the first VM came 1,147 s after the loss. [Of those](where-the-time-goes.md), neutron's worker read OVN for 559 s after the repair had ended, and then took 67 s to notice that it was [no longer parked](parking-neutron.md).
Neither needs the database. An independent tester (a model) had started the workers on an empty schema behind a proxy that aborts writes, and renamed the repaired tables under them.
But a neutron with no records can remove any port, and that prototype had five gaps. This is how each was closed.

## The database: a stand-in, and not the true name

| Way | Why not |
| --- | --- |
| Empty tables under the true name, swapped by the rename. The prototype | Any neutron that is restarting on a host not yet held would find a whole, empty database, and its maintenance worker may then empty OVN. It cannot run beside a live cloud either |
| A relay for SQL too | Every query would pass through it for the life of the process, and TLS to the true server would have to end there |
| **A scratch server, named in an option file** | Chosen |

PyMySQL reads `read_default_file` at each connection, and takes from it whatever the URL leaves out. So neutron's URL, which oslo.config takes from the environment, names no server and no database.
To open, the gate replaces the file and kills the scratch server. The pool's ping fails, and neutron connects straight to the true server. If the file is lost, no database is selected.
The tables come from `neutron-db-manage`, in about 5 s on a free core, so the gate needs no dump. What neutron writes as it starts, such as the free VNIs, is in the dump from its last start.

## Proof that it reaches nothing else

Settings prove nothing: an option on the command line beats the environment. A network namespace would, but a process cannot leave one, and joining it to the host takes routes and NAT that outlast a crash.
A seccomp filter that asks the gate at each `connect`, `listen` and `accept` ends with the process. It fails those calls once the gate has died. The filter is loaded in one thread of the gate, which starts uwsgi, so no helper program is needed.

The same filter closes the API. The gate takes a copy of each listening socket, and hangs up on every caller, so no old request waits in the backlog for the opening.

The agent leaves out a process that has more filters than an ancestor whose name says that it is a shut gate. The gate changes that name before anything else as it opens.
So for the store and the hand-back a gated neutron is a stopped one, and its opening is the operator's start of the control plane. Nothing in the store changed.

## No work decided on empty tables

A trigger on the stand-in parks every worker, so it handles no row. The events that bypass the ring were read in 2025.1 and 2026.2, and only fill the cache of agents.
Only uwsgi's own workers may take a copy of OVN, since the maintenance worker compares as soon as it has one. That is why Zed, whose one program runs both, is refused.

Two things that a plain start does are skipped, as with parking: a chassis's bandwidth is not sent to placement again, and virtual ports' and migrations' events are missed for up to a minute after the opening.
A plugin that must write to OVN as it starts would be refused. 2026.2's `pvlan` subscribes to that moment, and was not run.

## Hiding the ring's minute

A worker keeps its copy of the ring for 60 s, and nothing can make it read sooner. But it reads only when a row changes, and **a read that fails is not cached.** So once the workers have read OVN, the gate renames the stand-in's ring.
A minute later every change fails to find one, and the first change after the opening loads the true ring, in which the gate has just entered the workers. The cost is a traceback in neutron's log for each change.

Each database has its own copy, and ports are in the northbound one, which is read first. The gate keeps northbound updates back until the southbound read has ended, so that minute runs beside that read.
Unparking on the stand-in instead would have had the workers handle changes against empty tables. Keeping all updates back until the opening would replay a standby's days of them.

To know when a read has ended, the gate sends the server an echo after the request, and puts an echo for the client after the server's answer to it. The client answers on the thread that parses.
So the gate never parses the server's stream, and takes about 1 CPU s for a tenth of Larkspur, its own start included.

## Opening

The hand-back renews a row in `ovn_hash_ring`, in a group that neutron does not read, and the gate looks for it with neutron's own login. Both already reach that table, and whoever can write there could change OVN through neutron anyway.
A signed action of the agent would have needed a new verb, and a store, on a path that must begin before either exists. For the same reason `recover` cannot start the gate, and only says to.

## Leaving nothing behind

The gate stays in OVN's path until neutron's next start, since a connection that is cut costs the whole read again. That was the gap with no answer, as long as the way to the gate was a setting in a file. It is now the process's environment.
Retiring the early workers in favour of an ordinary start would have needed twice the memory, and brought the sweep back.

## The read itself

cProfile of the northbound read, at a tenth of Larkspur, showed no hot spot but the making of 1.25 million atoms. That hid two costs, which the gate removes by a file that uwsgi imports before neutron.

- Python's collector walks the growing copy again and again. The file has it freeze whatever is new, until the read has ended. The copy then stays out of later collections too, and rows that go are freed by their counts.
- ovsdbapp sleeps for no time after each row, which the kernel rounds up by its timer slack of 50 µs. The file sets that to 1 ns.

These are neutron 2025.1's worker, reading both databases of 31,662 ports through the gate. The variants ran in turn, on 4 cores that had other work, most of all in the first round.

| | CPU s | Wall, s |
| --- | --- | --- |
| Neither | 42.7, 36.3, 36.7 | 91, 45, 44 |
| The slack alone | 31.0, 32.1, 30.8 | 42, 37, 34 |
| The collector alone | 20.6, 20.9, 20.5 | 37, 29, 28 |
| **Both** | **19.6, 17.4, 15.7** | **62, 23, 19** |
| Both, but python-ovs has no C parser | 45.8 | 49 |
| Both, with huge pages for `malloc`. Not kept | 18.4 | 27 |
| The same, with `PYTHONMALLOC=malloc`. Not kept | 23.5 | 35 |

The worker's memory was 980 MiB without them, and 987 with. The gate warns if the C parser is missing.
By these figures Larkspur's 480 CPU s become a little over 200, which is about the repair's time. **That is an estimate, and was not run here.**

Two ideas were left. The gate could ask for the southbound copy while the worker parses the northbound one, which would hide the server's writing of it, about a tenth of the read. It would have to guess the worker's request.
It could also leave out columns, but then neutron would not have the true copy.

## The whole night

    python -m benchmarks.recovery --hypervisors 400 --api-workers 1 --seed 9

This is one run, on 4 cores of a busy machine, with the default watches. The databases agreed with the estate, and neutron set the statuses of only the customer's 28 ports.

| Seconds from the loss | |
| --- | --- |
| neutron has read OVN | 41 |
| The databases are repaired | 64 |
| The gate opens | 83 |
| The control plane has started | 86 |
| An empty hypervisor's nova-compute has started, and passed | 104 |
| **The first VM, with its port `ACTIVE`** | **121** |

About 50 of the 57 s after the repair are OpenStack's own starts and its build. At this size the ring's minute outlasts the repair, and is hidden behind the control plane's start. No run with `--late-neutron` was made beside it.

## What went wrong

- The prototype's `abort` is no error to python-ovs. A transaction that only updates would have been reported to neutron as done. The gate now sends an operation that does not exist.
- Over a unix socket the client sends no probes, so a hung server would never have been left. The gate probes for it, which also keeps a server from dropping a worker that is busy reading.
- A test with a cluster hung after the leader's death. That was ovsdbapp, which sleeps for up to 8 s between two steps of reconnecting while it has a write to retry.
- The lab first unplugged a stopped guest's port to tempt neutron. nova plugged it again, and the hand-back rightly stopped.

## The standby

Spare workers needed nothing more. The stand-in keeps them out of the live ring, the filter keeps customers away, and they follow OVN without keeping anything back.
They have run for minutes, and not for months. A year's log will be large, with a traceback for each change of OVN's and each heartbeat.

## Tested

tests/real/cloud/test_early_start.py has real neutron, ovn-northd and ovn-controller. Until the gate opens, every transaction in OVN's files is signed by one of those two programs of OVN's, although a port goes down and up meanwhile.
tests/real/machines/test_neutron_gate.py puts a program with no manners behind it, over TCP, TLS, a unix socket and a cluster that loses its leader. Real neutron has run only over TCP.
One run had Debian's uwsgi, as a user with no privileges, until it had read OVN. None had a container, a database under TLS, or gates on several hosts.

## Tried from outside

An independent tester (a model) sent 26 kinds of request through the shut gate, over TCP and TLS, also while OVN was restarted or paused and while the gate was paused. OVN's files stayed the same, byte for byte.

It found one fault. When a worker died behind the shut gate, the opening entered it in the true ring as alive, and a third of new ports would have gone unheard for a minute or two.
We had read 2025.1, where a member's id comes from the worker's number, and so passes to its replacement. In 2026.2 it comes from the process id. The gate now leaves out the ids of workers that have ended.
