# One long id blocks every PostgreSQL export

**Found by** an independent tester (a model).

**How it showed.** A VM's id had 1,000 Chinese characters, and PostgreSQL refused the index.

**Cause.** An index's row holds at most 2,704 bytes.

**Fix.** The indexes take a long id by its start and its MD5. A collision could only refuse an export.

**Tests.** tests/export/test_formats.py, seen to fail without the fix. The tester's script was not rerun.

**Cost.** Those indexes no longer serve a query by id. The load was not timed.
