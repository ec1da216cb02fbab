# A standby drops a held address when a dump lacks its port's row

**Found by** an independent tester (a model), on real processes.

**How it showed.** A running card hides its addresses, and has two. A nightly dump lacks the second, and that night or later it lacks the port's row too. After the rebuild, `release` freed the second address, and a new VM got it.

**Promise.** No address that a running guest has is given out.

**Cause.** [The hold](standby-drops-an-unmatched-vm.md#more-shapes-and-two-regressions) lasted only while the next backup listed the port. But a dump that has lost a row says nothing of the card.

**Fix.** `only_records._hold` also keeps it while the port is reported, or a reported card may be that port.

**Cost.** Such an address stays `reserved` until its card goes, or a backup gives it to another.

**Failed attempt.** Asking for a lookalike in every case held an address that was also carried over, so it had two rows.

**Tests.** Four more dumps in tests/standby/test_stale_dumps.py, and one in test_backups_that_pass.py. The tester's script is right with its controls.
