"""From snapshot format 4 to 5."""

from rollcall.replica.ledger.snapshot import MAGIC

_OLD_MAGIC = b"rollcall ledger 4\n"


def migrate(old: bytes) -> bytes:
    return MAGIC + old.removeprefix(_OLD_MAGIC)
