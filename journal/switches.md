# What an old entry means

**Problem.** A replica that is upgraded replays the tail of its release's log. Twelve places asked `entry_format == FORMAT` to mean
"written by 0.6.0". So the next rise of `FORMAT` would have replayed 0.6.0's logs under 0.5.0's rules. An independent reviewer (a model)
raised it, and all 202 tests of formats that they ran passed, because none had data of 0.6.0.

| Option | Why not, or why |
| --- | --- |
| Freeze a copy of the ledger for each release, as for [0.4.0](last-converter.md) | 10,000 lines for twelve differences |
| Compare with the number, `entry_format >= 4` | Right, but nothing lists the differences, and a test cannot turn one off |
| **One table, `facts/switches.py`, and `facts.since(Switch.X)`** | Chosen |

## 0.6.0's log goes through the conversion too

Today's code reads 0.6.0's files as they are, so the store could simply have gone on with them. But a new field that is filled from old
entries would then depend on where each replica's snapshot lies, and replicas would differ for good. That
[happened once](bugs/upgraded-standby-splits.md). So the leader's replay wins, as for every earlier release. It costs one more snapshot
through the log.

A log can hold several conversions, one for each release. An entry of a later format than the replay's waits for that release's own
converted snapshot, because it rests on that and not on what this replica would have made.

**A mistake on the way.** The prefix of an entry was looked up in a dictionary. A large entry comes as a view of a writable buffer,
which cannot be hashed, so every store failed on its first large entry. The tests of formats hand over `bytes`. One now hands over such a view.

## How we know

With the unchanged code of 0.6.0, we kept every log of up to 400 entries that the ledger's tests made, with the snapshot that the release
wrote at its end. Some tests set fields by hand, so that no log leads to their state, and we left those out. For each switch we took the
shortest log whose stored state differs when the switch is moved to a later format. They are in `tests/formats/0.6.0`, beside the logs that
give each stored field a value. Tests replay them, compare every field that 0.6.0 had, and move each switch in turn.

Our first harvest reached only six of the twelve switches. It watched the tests' desk, but the tests of lost history apply their cold starts
past it. The second watched `apply` itself, and followed a log through snapshots.

## A wrong guess

The fuzzer of snapshots failed soon after the format became 7. We guessed that one flipped bit had turned that digit into a 5, and put the format
into the header too. It still failed. The snapshot was not damaged at all: a new field of type `float` had the default `0`, which is written as an
integer and read back as a float. We mended the default, and took the other change out.
