# A dark host that no evidence shows can have its address given out, or be missing from a `complete` rack

**Found by** the design's own review, by a model.

**How it showed.** Two stories. A VM on a dark host uses an address that its subnet's registrar never bound: the address is given out. And a switch lists
every hypervisor of a rack but one, which is silent and in no backup or roster: the rack reads `complete`.

**Cause.** No report, backup row or decision names the address or the host.

**Fix.** None is possible from reports. Take the same cloud without that VM, or without that host. Every message that the store receives is the same,
so its answers are too. To be right in the first cloud it must therefore refuse in the second: close every subnet while any host in its reach
is dark, and never call a rack complete. The first undoes what `registrar` is for, and the operator declares that only where it holds. The
second cannot be mended even by a roster, which may miss the host as well.

**What ended it.** Since 0.5.0 no default rests on either story. Each takes an operator's word that is false: `registrar = true`, a `seal` or an `attest` for the address, and a roster
or a script's `whole_cables` for the host. [LLDP proves no list whole](../unread-is-a-doubt.md#cables). A script's cables did until last, though LLDP is the easiest thing for a script to read.
docs/promises.md lists these words, so this is no longer a known issue.

**Cost.** One `roster confirm`, or one setting, where a script reads the switches.

**Tests.** The first of tests/ledger/test_beyond_evidence.py, and `test_a_scripts_cables_prove_the_list_of_hosts_whole_only_on_the_operators_word` in tests/machines/test_witnesses.py.
