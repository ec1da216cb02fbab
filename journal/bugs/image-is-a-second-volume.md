# A volume's image was listed a second time, and went to another customer

**Found by** an independent tester (a model), on real libvirt and Ceph. Fixed.

**How it showed.** The backup tied volume 7 to an RBD image by `path`, as the manual said. The image was a second volume with no owner and no VM, in a `complete` cloud, and another project could reserve it.

**Two causes.** A path joined only a hypervisor's disk. And a volume whose owner nothing told went to whoever asked, which a test even asserted.

**Fix.** A node's volume at the backup's path is a second name of that volume, as a `backend_id` is (facts/backup/stored_volumes.py). A script that gives no path is joined by an id that is
the path, or its last part on the same node. The pairs are stored, since history may drop the rows that showed them.
And no project gets a volume with no known owner until the request names one with `--volume-project`. A request with no project is served as before, since some clouds have none.

| Option | Why not |
| --- | --- |
| Derive a `backend_id` from the path, when the backup is read | The node's id depends on its `prefix`, and a script's on nothing |
| Rename the node's rows, as a hypervisor's are | Every order to a node, and every export, would need the way back |

**The join was then not guarded.** An independent tester (a model) found that `compare` passed a database with two paths swapped, and that a standby took a night with no `path`,
after which a stopped VM's image had no owner. Each backup made the join anew, and nothing set it against the last. Now `compare` does (queries/images.py, for `backend_id` too), a night
that loses a path in use is refused, and an image keeps its owner when a trusted or changed night no longer leads to it. A path that merely changes is taken, since volumes move. Nine cases failed before.

**Two rows with one path** joined neither, so a stale row freed a stopped VM's disk. Unless they name different nodes, both now read `unknown`, their attachments stay, and the image goes to nobody. Nine cases failed before.
Making them one volume with two names was tried first, and lost the attachment of whichever was not the ledger's name for it.

**Two rows with one `backend_id`** become one volume, but only the backup's rows under the id that it goes by were read. So the other's owner and attachment vanished, and a stopped VM's disk went to another project.
A developer (a model) saw that by reading. The backup now answers for all of a volume's ids, as reports always did. The attachment stays, and a volume with two owners goes to neither until the operator names one.

**Cost.** A census first judged each volume with two names singly: 3.4 s for 30,000, against 0.01 s. Now one that has a single row under all its ids, and no trouble, counts as a plain claim
(queries/two_ids.py), which [takes a tenth of the time](../the-rebuild-in-0.7.0.md). Joining them and judging them once still take 3 s. A backup with no path costs one look at its distinct attributes.

**Tests.** tests/ledger/test_stored_by_path.py and test_volume_owners.py. Twelve cases failed before. test_promised_volumes.py now names the owner in its first request.
