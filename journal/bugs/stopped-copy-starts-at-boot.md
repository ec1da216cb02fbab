# A copy that `--reversible` stopped starts again at its host's next boot

**Fixed** before any release, and before this was recorded. Two copies had one single-attach RBD volume open.

**Found by** an independent tester (a model), on real libvirt. A restart of libvirtd without its `autostarted` marker stood in for the boot.

**Cause.** `stop` left the domain's autostart on.

**Fix.** `stop` switches it off, and `start` puts it back.

**Test.** `tests/real/machines/test_remedies.py`.
