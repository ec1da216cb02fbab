# How much may an everyday fault close?

## Problem

0.6.0 met each gap in its evidence with a wide doubt. An independent tester (a model) found that one failed scan refused 44% of provisions for 300 s, and that a registrar which rebooted without one binding
closed every unsealed subnet until a person acted. A second one judged the obvious cures on paper, and most were unsafe.

## A failed scan

| Option | Verdict |
| --- | --- |
| Doubt only what the host had | Unsafe. A VM may be born there and leave unseen |
| Count failed scans as a pause since the last whole one | Chosen. It assumes, as a pause does, that `gap_s` allows for a very short visit |
| Do so for every script | Not chosen. A failed run may have used up `changes` that are told only once, and such a script's `gap_s` may rely on them. It keeps the doubt unless its `journal_s` reaches back |

A script counts as such from the first output that has the key `changes`.

## Volumes beside a host that went unwatched

That left scripts that tell each change once, and every restart of an agent. For `gap_s` such a host held up every volume in the cloud, although a host that was still *silent* held up only those exported to it.
Less evidence allowed more, so the wider doubt could not be needed.

A volume is exported before it is attached. The store now keeps the last call that the host answered while it was sure. If the volume's node lists every export, has been heard without a break since before that call, and has shown
no export of it since, no VM can have taken it away. A host that has never been sure has no such call, so a first rebuild waits as before. The VMs that had the volume earlier are still judged one by one, and stay `unknown` for the gap.

**That argument was wrong in part.** An independent tester (a model) gave a node a `poll_s` of 30 and no `changes`. A whole export fitted between two scans, and the volume was attached twice. So the node must now
also list its `changes`. A bound on `poll_s` would not do, since an action can delay a scan by 30 s. The same story also gave the volume out while the hypervisor was *silent*: the rule
that this one was derived from [had that hole](bugs/export-between-two-scans.md).

## A reboot that loses a binding or an export

| Option | Verdict |
| --- | --- |
| Doubt only the missing rows | Unsafe. A list that lost a known row may have lost unreported ones |
| Let a newer backup end the doubt | Unsafe. A backup proves no absence |
| Exempt the host in each rule that grants | Any host that fell silent later would bring the doubt back |
| **The leader narrows the doubt, once every host that could use a lost row has answered a later call** | Chosen. It is an effect in the log, so older logs replay as they did |

An attested host does not count as having answered. It must be the same board, and the record must name all that it lacks, which it does up to 10,000 rows.

**A wrong guess.** The first version then dropped the whole doubt unless a VM had vanished. Five existing tests objected: a perfect clone's original may still have a binding for a VM that is yet to come.
So a row is given up only if its use was seen to end. Otherwise all the lost rows are held by name until `abandon HOST`, and no test had to change.

**A second one.** The leader looked again only at each roll call. A standby has no roster, and `roster confirm` brings no call, so the doubt outlasted the rebuild. It now looks after each decision too.

**A third,** which the same tester found. Any earlier VM's deletion counted as the end of an export's use, even if the volume had been exported anew since. The lost row must now be surely older than that end, and an export must be to that VM's host.

## A host that is off

Only a person can say that nothing else will give out addresses, so this still takes one `seal --all`, and the runbook now asks for it in time. Not built: an item in the queue, which would stand for ever where
nobody wants a seal; and a seal that waits for a subnet's next whole roll call.

A storage node is the exception. If its sources are all `rbd` or `tgt`, its answer could name no address, so a grant no longer waits for it once it has been covered in this generation.
That does not hold if it has any old daemon but cinder's, which a reboot might set free to hand out addresses. Reads wait for it as before.

## Measured

`python -m benchmarks.everyday` counts the provisions that each fault refuses although it could not touch them.
One `seal --all` comes first, and 3 provisions a second arrive at random, a quarter of them with a volume.
Each figure is from one run, on three cores that ran other tests too.

| Fault, in this order on one cloud | Before, `--seed 82 --gap 90 --seconds 15` | After, `--seed 82 --seconds 20` |
| --- | --- | --- |
| None | 0 of 47 | 0 of 58 |
| One scan fails | 12 of 34 | 0 of 50 |
| A registrar reboots without a binding | 11 of 36 | 0 of 57 |
| A node reboots without an export | 8 of 38 | 0 of 72 |
| One scan fails that may have used up changes | 9 of 48 | 0 of 67 |
| A storage node is off | 9 of 55 | 0 of 82 |
| A hypervisor is off too | 4 of 54 | 0 of 43 |

Every refusal was `volume-unknown`. In the old code the first failed scan's doubt lasted through the later rows, so those do not show what each of the other faults costs by itself.
The volumes have had no VM before. The runs predate the demand that nodes list their `changes`, which the benchmark's now do. Requests for a rebooted host's own subnet or volumes are left out, since it takes no command until `epoch renew`.

A worse run came first. With seed 81, the second failed scan refused 10 of 80, because the node's one lost export still made its whole list suspect. That export is held by name, so it no longer does.
