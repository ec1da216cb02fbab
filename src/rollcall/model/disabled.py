"""The column `disabled` of a host. Only a backup or a roster can say that the cloud takes no new VM there."""

from rollcall.model.made_up import attribute
from rollcall.model.tables import Row

DISABLED = "disabled"
TEMPORARILY = "temporarily"  # Its value where the cloud or a repair enables the host again unasked.


def word(row: Row | None) -> str:
    """Returns the column's value, which is empty if the row says nothing."""
    return attribute(row, DISABLED).strip().lower() if row else ""


def is_disabled(row: Row | None) -> bool:
    return word(row) not in ("", "false", "f", "no", "n", "0", "off")
