# A host that could hold the thing was not waited for

**Found by** an independent tester (a model), part: ledger. The last row by the simulator (`mix` 99108541).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A silent storage or network node that only volumes.csv or ports.csv names: its things read `absent`, and an address in use there was given out | Only the hosts of VMs became expected | The host of every row does |
| A silent registrar that only a subnet's row names: `cloud` was `complete`, and `retire` refused the name | Only its own subnet waited for it | It is expected, whether the backup or an agent names it |
| A volume on a silent hypervisor read `absent` | Volumes waited for storage nodes | A thing also waits for the host that the backup puts it on, of whatever kind |
| A volume that had moved to a silent hypervisor's own storage read `absent` | The backup put it elsewhere | Volumes also wait for every hypervisor, once any has reported one or has one in the backup |
| A roster named a retired host, succeeded, and changed nothing | Retirement outranked every list | A roster's row ends it |
| An agent with no `rack` setting left its rack, which was `complete` while it was silent | Its empty rack outranked the backup's | The roster's or backup's rack fills in. It does not count as the host's own word, so it places no silent host |
| A rack was `complete` while an address that it shares with a silent host read `unknown` | Only conflicts and moves counted against a rack | So does a shared address with a silent holder |
| After one of two clones was retired, nothing ever proved the list of hosts whole | `retire` noted a hypervisor with no cable as lost, although it lived on and its switch had yet to report | Only a host that goes is noted |

Refusing a roster that names a retired host was the other choice. It would leave an operator who retired the wrong host with no way back.

**Test.** `tests/ledger/test_awaited_hosts.py`.

**Cost.** A name in the backup that no agent answers to holds up every subnet that has no registrar, until it is retired. The queue names it.
Confirming an old hosts.csv again brings back the retired hosts in it. The backup's intake lists three more columns' distinct values.

Where any hypervisor has storage of its own, deleted volumes read `unknown` while any hypervisor is silent. The test that required `absent` there
required this wrong answer, and now requires `unknown`.

**Left open in 0.4.0,** and closed since by [whose-volume](../whose-volume.md). A volume that is the first in its cloud to move to a hypervisor, if that is silent. Its reports are those of a deleted volume beside a dark
rack, which promise 6 and the drill's checker require to read `absent`. The test is in `tests/ledger/test_beyond_evidence.py`.

Waiting for every hypervisor was tried: it is one line in `Cover._serving_volumes`, and that test then passes. The default drill does not object, since one of its
storage nodes is silent too. But no rule can tell the two stories apart, as the silent host has said nothing in either. So in every cloud, each deleted volume would
read `unknown` for as long as any hypervisor is down, and the checker requires `absent` once the storage nodes have answered. That would break promise 6 in the usual
case, to mend a case in which nothing is given out.
