# Lists missed a trace that an export under a volume's second id had made

**Fixed.** It was in 0.6.0. A list or an export could call a VM `absent` that a read called `unknown`, or the reverse.

**Found by** giving volumes two ids in the random worlds of `tests/ledger/test_likeness.py`, to guard a quicker census. Four seeds of 25 failed
in the census, and failed alike on the code before.

**Cause.** The tracker of traces looks again only at the VMs that a changed row belongs to. For an export it asked the backup for attachments
under the id that the ledger goes by. One that the backup has under the volume's other id was not found, so its VM was not looked at again.

**The fix.** It asks under every id, and starts again when a volume gains one.

**Test.** That test's `two_ids` worlds: 80 seeds pass.
