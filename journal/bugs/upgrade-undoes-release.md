# The upgrade undoes every earlier release of a subnet if any host is attested at that time

Found by an independent tester (a model), whose part was the operator's tools.

**How it showed.** Under 0.3.0, with every host answering, `release --all` freed an address. A host was attested only
later. After the upgrade the address read `unknown`, and `reserved` once the host was readmitted. With 0.4.0 throughout
it stays `absent`.

The test, with its control, is `tests/outsider/test_upgrade_undoes_release.py` (set `ROLLCALL_ALL_ESTATES=1`).

**Cause.** `rollcall_v04/from_v03/convert.py`, `_release`, drops the proof of every release if `attested` is not empty at the
upgrade, whenever and wherever that host was attested.

**Fix.** `words.releases` reads from the audit log when hosts were attested, and drops the proof only of a release that came between the first
`attest` and the last `readmit`. That also closes the unsafe twin of this bug: after `attest`, `release` and `readmit`, nobody was attested
at the upgrade, and the release kept a proof that it never had.

**Cost.** A release between two separate attestations loses its proof, and must be run again.
