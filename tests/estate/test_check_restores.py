"""The checker lets the log's position go back across a restore, and nowhere else."""

import pytest

from tests.estate.sample import Sample


@pytest.mark.parametrize(("first", "second", "is_wrong"), [(22.1, 27, False), (21, 22.1, True), (26, 27, True)])
def test_an_answer_that_was_on_its_way_at_the_kill_is_the_old_stores(tmp_path, first, second, is_wrong):
    s = Sample()
    s.events.append({"at": 22, "fault": "kill_replica", "replica": "all"})
    s.events.append({"at": 25, "fault": "start_replica", "replica": "all", "disk": "snapshot"})
    for at, index in ((first, 9), (second, 8)):
        s.read(at, {"vm": "plain"}, "live", host="a1", index=index)
    assert ("Reads never go back" in s.broken(tmp_path)) == is_wrong
