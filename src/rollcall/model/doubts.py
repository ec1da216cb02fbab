"""The words by which a row says what its source cannot see."""

import re
from collections.abc import Mapping

from rollcall.model.errors import BadInput
from rollcall.model.tables import COLUMNS

# For each word of `unsure`, the tables that it puts in doubt. What is hidden hides its parts too.
HIDES: dict[str, tuple[str, ...]] = {
    **{table: (table,) for table in COLUMNS},
    "vms": ("vms", "ports", "ips", "attachments"),
    "ports": ("ports", "ips"),
    "port-ids": ("ports",),  # A VM reports every port and address, but perhaps under other ids than those on record.
    "cards": ("ports",),  # It may have a card that is not reported. Its host then says that it is `unfiltered`.
}
ANYTHING = (*HIDES["vms"], "volumes")  # What any other word may mean.
_WORDS = {
    "unsure": re.compile("|".join(HIDES)),
    "omits": re.compile("cables|service-ports|volumes|stopped|deletions"),
    "unseen": re.compile("(?!true$)[^,;]+"),  # The name of any column or attribute.
    "unfiltered": re.compile("(?!true$)[^,;]+"),  # Any network.
}


def check(fields: Mapping[str, str]) -> None:
    """Raises `BadInput` for a doubt that nothing would heed."""
    for name in _WORDS.keys() & fields.keys():
        for word in fields[name].split():
            if not _WORDS[name].fullmatch(word):
                raise BadInput(f"`{name}` cannot have {word!r}; give names in small letters, with spaces between them")
