# Judging mass conflicts by shape

**Problem.** With a stopped copy of 31% of the VMs, ten times Larkspur has 372,437 conflicts, which touch 7.1 million keys. Judging them took
181 CPU s on the rules' thread. Each key was spelled, and the rules ran at least once for each port.

**Method.** One process was filled with the estate of `benchmarks.conflicts`, on a shared machine. Each figure is one run. Old and new gave the
same digests of every trouble, the scopes' counts, `diff` and the queue's first page.

| At Larkspur's size, CPU s | Before | After | The change |
| --- | --- | --- | --- |
| Collecting due keys during the storm | 1.08 | 0.25 | Keys wait as hashes. A port's copy on the same network places no address again |
| Judging | 10.9 | 1.2 | One example for each shape, and conflicts in columns. Neither was measured without the other |
| `diff` | 3.0 | 2.4 | The census takes the hashes as they are |

At ten times that size, judging took 14.6 CPU s, `diff` 15 s in place of 33, and the queue 31 s in place of 65.

| Option | Outcome |
| --- | --- |
| Store no inherited trouble | Not built: the census, scopes and history all read them |
| Write the rules again in numpy | Not built: each rule would stand twice |
| Judge one key of each shape | Chosen. `shapes.py` must know what the rules read, so `test_judging.py` compares it with judging each key |

That test's new story first found [a bug](bugs/late-record-of-a-troubled-address.md) in the old code.

**A wrong guess.** The benchmark expected `diff` to count an unknown shared address once. It counts each holder.

**The cost.** Reading every trouble by name is slower: 13.6 s against 1.8 through `items`. Queries use `each` or the hashes.

**What is left.** The goals for `diff` and `queue` are missed, and no limit of the hardware is why. The census still works out every troubled
key's traits, and the queue runs Python for each conflict. A key with an ended row, a volume with two attachments, and an address in
overlapping subnets are still judged by name. `readiness` and `drift` take 5 to 6 s at Larkspur's size, mostly in the loop of `drift._differences`.
