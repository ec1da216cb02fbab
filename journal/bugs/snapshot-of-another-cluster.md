# A replica with no data takes another cluster's snapshot, and then refuses its own

**Found by** an independent tester (a model). Fixed.

**How it showed.** With `data` lost, `snapshot restore` took the snapshot of another cluster, with another authority, and exited 0. The
right file was then refused: "That snapshot is of another store". With `data` in place, it is the other way round. In another run all
three replicas took the wrong file, and after `epoch advance` served the other cloud's backup. Nothing was given out there, since a
host's name was in both clouds and read as a clone.

**The promise.** docs/replicas.md: one can go back to a snapshot "even if every `data` folder is lost". The refusal is untrue.

**Cause.** `going_back.restore` compares the snapshot's store only with the replica's own log. A snapshot does not name its cluster.

**Fix.** A saved file begins with the lines `rollcall snapshot 1` and `cluster ID`, and a restore compares the id with its authority's.
A file of 0.5.0 names no cluster. With no log to compare it with, it is refused unless this cluster's key signed its generation.

**Cost.** Such a file from before the signing key was replaced needs `--trust-snapshot`. So does one with no generation, such as a standby's, since nothing in it shows whose it is.

**Test.** tests/outsider/test_snapshot_of_another_cluster.py
