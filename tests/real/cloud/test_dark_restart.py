"""hv2 is cut off at the repair. It returns, and its neutron agent starts anew before there is a second repair.

The operator does just what the refusal asks. The tests run in order, on one cloud.
"""

import pytest

from tests.real.cloud import checks
from tests.real.cloud.test_dark_host import before, truth
from tests.real.lab.nodes import CommandFailed

__all__ = ["before", "truth"]

AGENT = "neutron-openvswitch-agent"


@pytest.fixture(scope="module")
def dark(cloud, scene, operator, before):
    dark = cloud.hypervisors["hv2"]
    dark.cut()
    cloud.lose_databases()
    operator.install(scene.dump)
    operator.rebuild(scene.dump, silent=[dark])
    operator.hold(silent=[dark])
    return dark


def firewall(cloud, dark, verb):
    cloud.controller.run("ip", "rule", verb, "to", dark.address, "ipproto", "tcp", "sport", 5672, "blackhole")


def test_no_repair_is_written_while_its_agent_could_reach_neutron(scene, operator, dark):
    with pytest.raises(CommandFailed, match=r"hosts-not-isolated[\s\S]*--isolated=hv2"):
        operator.export("early", scene.dump)
    assert not (operator.folder / "early").exists()


def test_every_port_stays_wired_when_its_agent_restarts_away_from_the_bus(cloud, scene, operator, truth, before, dark):
    firewall(cloud, dark, "add")
    repair = operator.export("first", scene.dump, "--isolated=hv2")
    cloud.restore(scene.dump)
    operator.apply(repair)
    cloud.start_control_plane()
    cloud.start_daemons([cloud.hypervisors["hv1"], cloud.network, cloud.storage])

    dark.heal()
    dark.stop(AGENT)
    mark = cloud.log_size(dark, AGENT)
    cloud.start(dark, AGENT)
    cloud.wait_for_log(dark, AGENT, "(retrying in", mark, times=3)
    assert checks.DataPlane.of(dark, truth.ports) == before["hv2"]


def test_and_when_it_is_let_back_after_the_second_repair(cloud, operator, truth, before, dark):
    operator.wait_for_hosts()
    operator.hold()
    cloud.stop_control_plane()
    operator.wait_until_complete()
    operator.apply(operator.export("second", operator.dump_again()))
    firewall(cloud, dark, "del")
    cloud.start_control_plane()
    cloud.start_daemons()
    checks.guests_are_undisturbed(cloud, truth, before)
