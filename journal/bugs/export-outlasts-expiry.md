# An export went on after its caller's certificate had expired

**Found by** reading, and reproduced by a developer (a model) on the real API with a scripted store.

**How it shows.** A client begins an export, and its certificate expires. The remaining chunks still come, although a revocation stops them.

**Cause.** `Api._admit` checked expiry once, outside `Api._check`, which is repeated after a read and before each chunk.

**Fix.** `_check` now covers expiry too. The stream is broken off, so it cannot pass for a whole export.

**Cost.** One look at the peer's certificate for each chunk and each read's answer. Not measured.

**Test.** `test_an_export_ends_with_its_callers_certificate` in `tests/api/test_access.py`.
