"""The checker excuses what a restore or a restart must cost, and no more."""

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


@pytest.mark.parametrize(("cut_at", "is_wrong"), [(None, True), (25, True), (49, False)])
def test_a_random_uuid_is_owed_after_a_restart_unless_a_host_fell_silent_in_it(tmp_path, cut_at, is_wrong):
    s = Sample()
    s.events += [{"at": cut_at, "fault": "cut", "hosts": ["b2"]}] * bool(cut_at)
    s.events.append({"at": 50, "fault": "kill_replica", "replica": "all"})
    s.events.append({"at": 51, "fault": "start_replica", "replica": "all"})
    s.provision(90, {"vm": "x", "subnet": "wide"}, "refused", reason="vm-id-unproven")
    assert ("What the evidence allows was granted" in s.broken(tmp_path)) == is_wrong
