"""A VM runs on a hypervisor that nothing witnesses, and the operator errs at every step. The tests run in order."""

import pytest

from tests.real.cloud.unlisted import Unlisted
from tests.real.lab.nodes import CommandFailed, wait_for


@pytest.fixture(scope="module")
def story(cloud, operator):
    story = Unlisted(cloud, operator)
    for node, tunnel in story.tunnels().items():
        node.run("ovs-vsctl", "del-port", tunnel)
    operator.install(story.scene.dump)
    operator.rebuild(story.scene.dump, confirm=False)
    operator.hold()
    return story


@pytest.fixture(scope="module")
def misled(operator, story):
    """Both repairs are written now. Once neutron runs again, it makes the tunnels anew and hv3 has a witness."""
    operator.confirm_roster()
    wait_for("the VM to read absent", lambda: operator.vm(story.vm)[0] == "absent")
    return operator.export("repair", story.scene.dump), operator.export_approved("approved", story.scene.dump)


def test_nothing_can_be_deleted_before_the_roster_is_confirmed(operator, story):
    assert operator.vm(story.vm)[0] == "unknown"
    with pytest.raises(CommandFailed, match=r"nothing can be marked deleted.*not proven whole"):
        operator.export_approved("early", story.scene.dump, "--isolated=@unlisted")


def test_the_vm_survives_novas_restart_although_it_reads_absent(cloud, story, misled):
    assert f"vm {story.vm}" in (misled[0] / "gone.txt").read_text()
    cloud.restore(story.scene.dump)
    story.start_openstack(misled[0])
    assert story.survives() and story.scene.server("wanderer")["locked"]


def test_the_vm_survives_even_an_approved_deletion(cloud, story, misled):
    cloud.lose_databases()
    cloud.restore(story.scene.dump)
    story.start_openstack(misled[1])
    assert story.vm not in story.scene.listed() and story.survives()
