# Requests for a large, nearly full subnet were refused with `subnet-full` while addresses were free

**Found by** an independent tester (a model), part: ledger.

**How it showed.** Of 60 requests for a /16 with 100 free addresses, most were refused for good. The next one was created.

**Cause.** Each request searched the whole range by itself, 1,000 addresses at a time. A search that had not ended gave the same
obstacle as one that had found nothing, and after 10 s that became the answer.

**A false pass.** The script passed twice before the fix: it depends on the machine's speed, and on what else is refused first.

**Fix.** A subnet has one search, which all requests share and which goes on from its last find. An unfinished one is waited for
up to two minutes, and is never called full.

**Test.** `tests/ledger/test_full_subnets.py`.

**Cost.** None.
