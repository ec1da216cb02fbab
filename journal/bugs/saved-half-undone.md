# A step read done without its saved half

**Found by** an independent tester (a model). Fixed.

**How it showed.** `link-down` on a full disk changed only the running card. A `start` whose libvirtd died left autostart off. Both read done.

**Cause.** A scan shows neither a card's saved link nor autostart, and the scan decided.

**Fix.** The libvirt source raises `HalfDone` if that half fails, or libvirt goes away before it. The step is then uncertain whatever the scan shows, and says what may be left.

**Cost.** A step whose libvirtd dies may be uncertain although it is whole.

**Tests.** tests/real/machines/test_outcomes.py. The tester's `half_done_link_down_reads_done` and `start_done_without_autostart` ran right afterwards, unadapted, and so did their controls.
