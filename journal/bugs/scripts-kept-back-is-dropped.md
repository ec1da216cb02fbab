# An address that a script keeps back as a prefix, or in a list with commas, is given out

**Found by** an independent tester (a model). Fixed.

**How it showed.** An `exec` source described a subnet with `"kept_back": "10.1.0.8/29"`. Its host stayed `covered`, and a provision got 10.1.0.9.
So it did with `10.1.0.9,10.1.0.10`. With `10.1.0.8-10.1.0.15` it is refused.

**The promise.** docs/evidence.md: what an agent has `kept_back` is never given out. docs/machines.md: a bad row makes the host blind. In a backup, that column takes prefixes.

**Cause.** [kept-back-misspelt](kept-back-misspelt.md) was fixed only for backups. A script's text reaches `ranges.kept_back`, where a word that cannot be read holds no address.

**Fix.** Scripts and backups share `pools.read_kept_back`. Text that it cannot read makes the host blind.

**Cost.** None. An agent of 0.5.0 still passes on any text.

**Test.** tests/outsider/test_scripts_kept_back_is_dropped.py, with its control.
