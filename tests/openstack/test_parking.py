"""When a starting neutron is let go. tests/real/cloud/test_parked_start.py has the real one."""

from rollcall.openstack.live.parking import Start


def test_workers_that_started_together_are_let_go_at_the_first_answer():
    start = Start()
    assert not start.has_ended([], False, 0) and not start.has_ended([], False, 5000)
    assert not start.has_ended(["a"], False, 5000) and not start.has_ended(["a", "b"], False, 5020)
    assert start.has_ended(["a", "b"], True, 5400)


def test_a_server_that_started_later_gets_time_to_read_the_ports():
    start = Start()
    assert not start.has_ended(["a"], False, 0) and not start.has_ended(["a", "b"], False, 300)
    assert not start.has_ended(["a", "b"], True, 400) and not start.has_ended(["a", "b"], True, 590)
    assert start.has_ended(["a", "b"], False, 600)


def test_one_that_never_answers_is_let_go_in_the_end():
    start = Start()
    assert not start.has_ended(["a"], False, 0) and start.has_ended(["a"], False, 1801)
