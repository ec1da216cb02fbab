import pytest

from rollcall.model import blocks
from rollcall.model.errors import BadInput
from rollcall.replica.api.parts import check_part


def test_a_backups_address_in_another_spelling_is_refused():
    """It would be listed, but no read or provision would meet it."""
    (part,) = blocks.encode({"ips": [("s", "::ffff:10.0.0.1", "", "", "false", "")]})
    with pytest.raises(BadInput, match="spelling"):
        check_part(part)
