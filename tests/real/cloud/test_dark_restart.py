"""hv2 was cut off during the repair. It returns, and its neutron agent starts anew before there is a second repair."""

import pytest

from tests.real.cloud.scene import vlans
from tests.real.cloud.test_dark_host import before, first_repair, truth

__all__ = ["before", "first_repair", "truth"]


@pytest.fixture(scope="module")
def restarted(cloud, first_repair):
    dark = cloud.hypervisors["hv2"]
    dark.heal()
    cloud.start_daemons([dark])
    return vlans(dark)


def tag_of(label, scene, truth, tags):
    (port,) = (port for port, (vm, *_) in truth.ports.items() if vm == scene.vms[label])
    return tags[f"tap{port[:11]}"]


def test_a_port_that_the_dump_has_there_stays_wired(scene, truth, restarted):
    assert tag_of("holder", scene, truth, restarted).isdigit() and tag_of("holder", scene, truth, restarted) != "4095"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only the silent host knows the port's id")
def test_a_newer_port_stays_wired(scene, truth, restarted):
    assert tag_of("newborn", scene, truth, restarted) != "4095"
