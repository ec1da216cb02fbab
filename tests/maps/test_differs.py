"""`differs` should excuse only what a repair cannot know."""

import pytest

from examples.panel import story
from examples.panel.panel import Panel
from rollcall.maps.mapfile import read_map
from rollcall.maps.rehearsal import rehearse
from rollcall.model.errors import Refused
from tests.maps import hosting

EDITS = {
    "a column that is overwritten": ("SET node_id = n.id,", "SET plan_id = 2, node_id = n.id,"),
    "a sum that is never recomputed": ("nodes.id AND s.deleted_at IS NULL)", "nodes.id) WHERE false"),
}


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bugs/differs-excuses-too-much.md")
@pytest.mark.parametrize("edit", EDITS.values(), ids=EDITS)
def test_a_wrong_step_is_found_in_a_column_that_differs(edit, tmp_path):
    story.first_day(Panel(f"sqlite:///{(earlier := tmp_path / 'earlier')}"))
    (dump := tmp_path / "dump").write_bytes(earlier.read_bytes())
    story.second_day(Panel(f"sqlite:///{dump}"))
    map = read_map(hosting.map_for("sqlite", tmp_path, *edit))
    with pytest.raises(Refused):
        rehearse(map, dump, None, earlier, None)
