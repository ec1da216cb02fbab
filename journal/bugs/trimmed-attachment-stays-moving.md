# One replica read a deleted VM's attachment as `moving` for good

**Found by** the simulator, `standby` seed 36331961222. Fixed.

**How it shows.** A replica judges an attachment while its VM migrates. The VM is deleted, and history drops its rows before that replica judges again. It still reads `moving` there, and `absent` at the others.
A standby's followers judge seldom, which makes that likelier.

**Cause.** Attachments are judged with their volume, and only those that still had a row were. Nor did dropping one have its volume judged.

**What ended it.** Dropping one does, and each volume's attachments that have a trouble are judged again, with rows or without.

**Tests.** The last in `tests/ledger/test_replay.py`.
