# A replica whose disk was full during a change never tells of the newcomers

Found by an independent tester (a model), whose part was the record through changes of members.

**How it shows.** Replica 0 of three cannot write while replica 3 is added. It gets room, and `status` says "4 of 4 working". But its
`credentials/directory` holds only two `.partial` files, and a client that asks it hears of no newcomer. By the code, the same goes for
gateways and agents, until the replica restarts or the members change again. Those that stay with it keep only the old addresses,
and lose the store once those have stopped.

**The promise.** docs/replicas.md: "Each hears from any replica that it can reach", and after a full disk "the replica resumes by itself".

**Cause.** The log process saves the announcements once for each configuration, in `_follow`. `Documents.learn` only logs a failed
save, and the API and the front read nothing but the files.

**Fix.** The log process saves them every 2 s until it finds them all on the disk. A failed save leaves no `.partial` file.

**Cost.** A warning every 2 s while the disk is full.

**Test.** tests/outsider/test_full_disk_misses_the_directory.py.
