# After a second loss, a volume could be destroyed on the dump's word

**Found by** its author, who wrote it into the manual as a limit. Fixed before any release had it.

**How it showed.** A cloud is repaired and backed up. An owner clears `delete_on_termination`, and the databases are lost again. A repair from the same store and generation
kept the backup's flag, so deleting the VM would destroy the volume.

**Cause.** The first repair left a mark in the database, and a dump with that mark was taken for a fresh one.

**Fix.** There is no mark: [every repair gives safe values](../safe-by-default.md#at-every-repair).

**Cost.** One more command after a repair of a fresh dump. A repair into the same folder replaces the earlier `restore-flags.sql`, which an export with the earlier dump writes again.

**Tests.** `test_nor_after_a_second_loss_in_the_same_generation` in tests/openstack/test_policy.py. Two tests had required the fault, by asking that a marked dump be trusted.
They now ask that its values be overwritten, and that `restore-flags.sql` bring them back.
