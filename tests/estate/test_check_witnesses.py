"""A subnet may stay open for a VM of the backup whose storage node has never answered, and for no other."""

import pytest

from rollcall.drill.check import Promise
from tests.estate.sample import Sample


@pytest.mark.parametrize(("node", "broken"), [("d1", False), ("st", True)])
def test_an_open_subnet_needs_a_node_that_is_dark(tmp_path, node, broken):
    sample = Sample()
    sample.backup["ports"] = ["pg,a1,gone,n1,m9"]
    sample.backup["volumes"] = [f"lost,{node},10,p,false"]
    sample.backup["attachments"] = ["lost,gone,a1"]
    sample.read(30, {"scope": "subnet:local"}, "open")
    violations = sample.broken(tmp_path).get(Promise.OPENED.value, [])
    assert any("subnet:local" in str(each) for each in violations) == broken
