from tests.ledger.test_parts_in_flight import IP, cloud, holding


def test_a_held_address_that_ends_after_its_port_has_left_moves_whenever_it_is_judged():
    held = holding("hv1")
    desk = cloud(held)
    desk.report("hv1", removed=held | {"ips": []}, why="migrated")
    desk.world.judge()
    desk.report("hv1", removed={"ips": held["ips"]})
    desk.roll_call()
    assert desk.read("ip", IP, "s") == "unknown moving"
