# A range of gateways with spaces is read as its two ends

**Found by** an independent tester (a model). Fixed.

**How it showed.** With `10.1.0.1 - 10.1.0.3` in `gateway_ip`, the backup was taken with no remark, and a new VM got 10.1.0.2.
The same text is refused in a column `gw`, and so is the range without spaces. The reader also takes `to` and `..` in that way,
and drops the second address of `10.1.0.1/10.1.0.3`.

**The promise.** docs/backups.md: what is ambiguous is refused. The changelog says that of "a range as a gateway".

**Cause.** `_check_gateways` in `backup/columns.py` passes over any word with no digit, and all after a slash. Only `_gateways` in `backup/limits.py` looks for ranges.

**Fix.** One rule, in model/gateways.py, now reads every column of gateways, and a script's too. An export is only remarked on, since an earlier release may have written that text.

**Cost.** Two gateways with a slash between them are refused too.

**Test.** tests/outsider/test_spaced_gateway_range.py.
