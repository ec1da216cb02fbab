# A retyped volume that was attached twice by hand read `live`

**Found by** a developer (a model), while writing [the rules for a volume's kind](../whose-volume.md).

**How it showed.** A volume in RBD or tgt was multi-attach in the backup, and has been made single-attach since. Somebody then attaches it to a second
VM, with a disk that was defined by hand. It reads `live`, and the cloud can read `complete`.

**Cause.** Where the kind is unknown, the backup's flag kept every attachment from reading `conflict`.

**Fix.** It keeps only those that the backup lists.

**Cost.** One `volume kind` for a shared volume that has gained a VM since the backup, if no disk or node shows its kind.

**Test.** `tests/ledger/test_retyped_volume.py`.
