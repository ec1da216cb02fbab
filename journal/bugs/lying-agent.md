# An agent that lies can invent conflicts, and fill the store

**Found by** a model that listed the known bugs. Open.

**Conflicts and silent hosts cannot be fixed.** A false report of another host's VM is, byte for byte, the true report of a duplicate, which promise 4 says must read `unknown`.
The same holds for a cable to a host that never answers. Revoke and retire the liar.

**Memory.** A gateway limits each report and each host's rate, but not a host's total. No fix was tried. One to try: the leader ends the session of a host that
holds more rows than one report may have, and the host reads `blind`.

**Test.** tests/ledger/test_misplaced_trust.py, for the conflict only.
