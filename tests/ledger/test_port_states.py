"""Which ports OVN has up."""

from rollcall.model.views import PortStates
from rollcall.replica.queries.port_states import port_states
from rollcall.replica.rules.batch_watch import Watch
from tests.ledger.desk import Desk, host_row, rows, vm


def addresses(port, *ips, **state):
    return rows(ips=[{"subnet": "s", "ip": ip, "port": port, "host": "sw", **state} for ip in ips])


def test_they_are_as_the_agent_that_reads_ovn_says_while_it_is_in_reach_and_a_change_is_no_harm():
    desk = Desk()
    desk.join("a", vm("web", "a", ip="10.0.0.5"))
    desk.connect("sw")
    web = addresses("web-port", "10.0.0.5", "10.0.0.6", up="true")
    desk.report("sw", rows(hosts=[host_row("sw") | {"northbound": "digest"}]) | web)
    desk.report("sw", addresses("idle", "10.0.0.7", up="false"))
    desk.report("sw", addresses("unseen", "10.0.0.8"))
    desk.roll_call()
    assert port_states(desk.world) == PortStates(up=["web-port"], down=["idle"])
    watch, began = Watch(), desk.state.index
    desk.report("sw", addresses("web-port", "10.0.0.5", "10.0.0.6", up="false"), web)
    assert port_states(desk.world) == PortStates(up=[], down=["idle", "web-port"])
    watch.follow(desk.world, None, began)
    assert watch.every(desk.world, {}) == []
    desk.cut("sw")
    assert port_states(desk.world) == PortStates(up=[], down=[])
