# Four messages mislead an operator

**Open.** They cost a little time, and have no tests.

**Found by** an independent tester (a model), with the runbook on real libvirt and Ceph.

| When | It says | But |
| --- | --- | --- |
| `status` on a healthy standby | "Run `rollcall plan hold`" | That is refused as `not-rebuilt` |
| A reservation with an RBD volume is cancelled | "`rollcall plan leftovers` removes what it leaves" | That has nothing to do. The export lapses by itself within a minute |
| A template's or image's name is misspelt | "See `rollcall queue`" | The queue has nothing on it |
| An export of libvirt hosts is read as a backup | "dropped unfinished work (migrations)", for every hypervisor | Nothing was migrating |
