# A repair uses only readings begun after the hold

**The problem.** A roll call made agents scan, but a scan keeps what is slow to read. An independent tester (a model) named two such caches: a pool's images, up to 45 minutes old,
and the firewall's rules, 30 s old. So a repair could shrink a volume's record, and a second one could restore a revoked rule. A search for clocks in the sources found three more:
routers' NAT and routes, which take turns, a slow file server's answers, and the list of shared `_resize` folders.

| Option | Outcome |
| --- | --- |
| Each agent drops its caches when its own daemons are held | The tester's proposal. Dropped: a pool's agent often holds nothing, since cinder-volume runs elsewhere, and a second repair may follow no hold |
| Every roll call rereads | Dropped. Each grant calls one, and a pool of 90,000 costs 10 core-minutes |
| The agent answers the call only when it has reread | Dropped. Its volumes' grants would wait for minutes, and a new session counts as an answer anyway |
| The pool goes blind until then, as at its start | Dropped. The repair takes a blind host for a silent one, and goes on without it |
| Every host echoes the call's number in its row | Dropped. That changes 4,000 rows, to wait for a few |
| **An operator's call carries a mark, and a host counts what it has left** | Built |

The mark is the number of that call. It goes in every call and every welcome, so an agent that was away gets it with its next session. The scan that answers the call has begun after the mark,
so from then on a row with no `rereading` has nothing older. Small caches are dropped, and never show in it. The store keeps the few hosts that have it in an index, so `status` does no work for the others.

The repair's export calls again if a host was held after its call, and is taken again if a host came back too late to finish.

**Cost.** One roll call before a repair or `verify`, which therefore needs the `operate` role. A pool is opened once more, by up to 8 processes of 8 threads, for a fifth of each scan's limit.
The first reading of 90,000 images [took 90 s](reading-ceph.md) at twice that share. The rereading was not timed at that size. An agent that starts after such a call reads its pool twice.

**Not covered.** A silent host's last report stands, marked `unknown`.
