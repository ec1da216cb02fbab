# Two procedures of the manual now end in a doubt that only `abandon` clears

**Found by** an independent tester (a model), part: recent changes to the ledger. Both needed no operator before a second machine was told by its place.

**How it shows.**

1. A registrar's certificate is replaced as docs/setup.md says: "remove the host's `credentials` folder first". One binding ends while its agent is off.
   The host is then unsure of addresses, every provision in its subnets gets `subnet-blocked`, and the cloud is `blocked`.
2. A second machine with a volume of its own reports under a silent storage node's name. It gets its own name and the first comes back, as the
   queue advises: "This clears when the first is back." It does not. The first node's volumes are refused with `volume-unknown`, and the cloud stays `open`.

**Promise.** The queue's advice, and docs/evidence.md: "Both end when the first machine reports again". [The fix](clone-of-a-paused-host.md) names the
first as a cost, but the manual's procedure does not.

**Cause.**

1. Under one kernel, `Place.is_same_machine` goes by the inode of the credentials' folder, which that procedure makes anew. A file system that gives the
   same number again hides it.
2. The first machine's return displaces the second in turn (`displaced.by`), and the second never reports under that name again. The record stands even
   when every volume that it lacked is reported by another host.

**Fix.**

1. A place also names the folder above the credentials, by device and inode. Under one kernel, either folder shows the same machine. The state folder
   would not do, since it does not exist at an agent's first start.
2. The record of a machine that a return displaced lists its volumes. The doubt about volumes ends once other hosts report them all. Keeping no record
   at a return would be simpler, but the second machine's volumes would then read `absent` until it is enrolled.

**Cost.** Two copies of a host's credentials side by side in one folder, under one kernel, pass for one machine once the first's connection has ended or gone quiet.
A second machine that had bindings of its own still needs `abandon`.

**Test.** `tests/outsider/test_displaced_needs_an_operator.py` and `tests/ledger/test_usurped_host.py`.
