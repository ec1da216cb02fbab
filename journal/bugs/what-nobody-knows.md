# A dark host that no evidence shows can have its address given out, or be missing from a `complete` rack

**Found by** the design's own review, by a model.

**How it showed.** Two stories. A VM on a dark host uses an address that its subnet's registrar never bound: the address is given out. And a switch lists
every hypervisor of a rack but one, which is silent and in no backup or roster: the rack reads `complete`.

**Cause.** No report, backup row or decision names the address or the host.

**Fix.** None is possible from reports. Take the same cloud without that VM, or without that host. Every message that the store receives is the same,
so its answers are too. To be right in the first cloud it must therefore refuse in the second: close every subnet while any host in its reach
is dark, and never call a rack complete. The first undoes what `registrar` is for, and the operator declares that only where it holds. The
second cannot be mended even by a roster, which may miss the host as well.

A switch that is read by LLDP is sure to miss such a host once it is off, so since 0.5.0 [its list proves nothing whole](../unread-is-a-doubt.md#cables).

**Test.** The first two tests of tests/ledger/test_beyond_evidence.py, expected to fail.
