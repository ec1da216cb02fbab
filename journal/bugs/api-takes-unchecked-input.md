# The API said "Revoked" for a serial that it did not understand, and ignored parameters

Found by an independent tester (a model), whose part was the clients.

**How it showed.** A serial written as `0x...` was answered with 200, and the certificate went on working.
`POST /v1/provision?dry_run=1` made the VM.

**Cause.** Only the CLI parsed serials. The query was read only on routes that take one.

**Fix.** The ledger and the CLI share `canonical_serial`, and a decision with any other text revokes nothing. Every route under
`/v1` reads its query.

**Tests.** The last two in `tests/ledger/test_late_requests.py`, and `tests/api/test_requests.py`.

**Cost.** A caller that sent stray parameters now gets 400.

**After an upgrade.** 0.3.0 stored `0xab1` as `xab1`, which matched nothing. The converter now respells each stored serial, so such a
certificate stops working at the upgrade. Test: `tests/formats/test_spellings_and_words.py`.
