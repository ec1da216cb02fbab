# A newer range of floating IPs was lost, and its address given twice

**Found by** an independent tester (a model). Fixed.

**How it showed.** Under OVN, a floating IP was restored with no subnet, and nothing said so. Once the operator added the range again, neutron gave its address to another project.

**Cause.** The repair ignored that the address could not be allocated, and `verify` read it from `floatingips` alone.

**Fix.** The report names it, and `verify` refuses any floating IP whose port lacks its address. The manual has the SQL that adds the range.

**What lost.** A stand-in subnet of one address. OVN does not show the prefix's length, and neutron would refuse the true range as overlapping.

**Cost.** Such a cloud needs an operator before step 7.

**Test.** tests/real/machines/test_verify_both_ways.py, which also runs the manual's SQL.

**Rerun.** The tester's script and its control are right on real services. To save time, several scripts' stories shared a cloud.
