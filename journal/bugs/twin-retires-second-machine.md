# A twin on any other host retires a silent second machine

**Found by** an independent tester (a model), part: recent fixes.

**How it shows.** A second machine reports under a's name, runs VM `db` with a volume, and is cut off. The first machine is back. Host b, which has answered all along,
then gets a copy of `db`, as from an evacuation. A stopped definition is enough. With no command, the silent machine is retired: `db` reads `live` on b and the
cloud `complete`, with the volume attached twice. Once b's copy is deleted, `db` reads `absent` and the volume is given out. It ran on the silent machine throughout.

**The promise.** 4 and 5, and "Only `retire` writes things off" in [the manual](../../docs/evidence.md#5-off-is-not-empty). That page also describes this rule, as one
that forgets a machine which has got a name of its own.

**Cause.** `stand_ins._is_renamed` takes any one host that reports the same keys for the renamed machine. It compares places, and asks for a newer source, only if
the silent one had nothing. Here b's agent is older, in another place, and was connected at the same time as the silent one.

**Fix.** The heir must always be a newer source in the silent one's very place.

**Cost.** A second machine that is installed anew under its own name, and shows no hardware id, needs one `retire`. The test of the queue's advice
had moved the volume to another machine, which is this bug. It now enrols the second machine itself.

**Test.** `tests/outsider/test_twin_retires_second_machine.py`. It passes if the silent machine has a name of its own.
