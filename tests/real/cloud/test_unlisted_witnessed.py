"""A VM runs on a hypervisor that nobody listed, but to which the others have a tunnel."""

import pytest

from tests.real.cloud.unlisted import Unlisted


@pytest.fixture(scope="module")
def story(cloud, operator):
    story = Unlisted(cloud, operator)
    assert cloud.hypervisors["hv1"] in story.tunnels()
    operator.install(story.scene.dump)
    operator.rebuild(story.scene.dump)
    operator.hold()
    return story


def test_the_tunnel_keeps_the_vm_unknown_although_the_roster_is_confirmed(operator, story):
    assert operator.hosts()[story.node.address]["status"] == "silent"
    assert operator.vm(story.vm)[0] == "unknown"
    assert operator.ask("status")["cloud"] != "complete"


def test_the_vm_survives_novas_restart(cloud, operator, story):
    repair = operator.export("repair", story.scene.dump, f"--isolated={story.node.address}")
    assert story.vm not in (repair / "gone.txt").read_text()
    cloud.restore(story.scene.dump)
    story.start_openstack(repair)
    assert story.survives() and story.scene.server("wanderer")["locked"]
