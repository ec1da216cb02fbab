"""A logical volume is renamed while tgt serves it to a running guest."""

import pytest

from rollcall.model.machine import ActionFailed
from tests.machines.samples import Guest, find
from tests.outsider.small_cloud import setting_up
from tests.real.machines.guests import boot
from tests.real.machines.remote import RemoteMachine
from tests.real.machines.test_plain_libvirt import provision, roll_call
from tests.real.machines.test_storage import HV1, export, tgt, tgtadm
from tests.real.machines.test_tgt_corners import with_tgt

__all__ = ["tgt"]


@pytest.mark.parametrize("name", ["a", "shop-data"])
def test_it_goes_to_no_second_vm(hv1, tgt, name):
    boot(hv1, Guest(12))  # A new VM's port needs another on its network.
    with with_tgt(hv1, tgt) as site:
        with setting_up():
            roll_call(site)
            assert provision(site, volume="a").outcome == "created"
            if name != "a":
                tgt.run("lvrename", "cinder-volumes", "volume-a", f"volume-{name}")
                tgt.run("mv", "/run/volumes/volume-a", f"/run/volumes/volume-{name}")  # As udev does.
            roll_call(site)
        outcome = provision(site, volume=name).outcome
        assert (outcome, tgtadm(tgt, "show", "target").count("IP Address")) == ("refused", 1)


def test_nor_if_it_swaps_names_with_a_free_volume_that_has_a_target(tgt):
    source = {"type": "tgt", "devices": "/run/volumes", "clients": {HV1: "hv1"}, "timeout_s": 60}
    with RemoteMachine(tgt, "storage", source) as machine:
        machine.scan()
        for action, volume in (("export", "a"), ("export", "b"), ("unexport", "b")):
            machine.act(action, export(machine, volume, "hv1"))
        assert not find(machine.whole(), "exports", volume="b")
        for old, new in ("ax", "ba", "xb"):
            tgt.run("mv", f"/run/volumes/volume-{old}", f"/run/volumes/volume-{new}")
        assert find(machine.whole(), "exports", volume="b", client="hv1", cannot="unexport")
        for action, volume in (("export", "a"), ("export", "b"), ("unexport", "a")):
            with pytest.raises(ActionFailed, match="former name"):
                machine.act(action, export(machine, volume, "hv1"))
        for number in (1, 2):
            tgtadm(tgt, "delete", "target", f"--tid={number}")
        assert not find(machine.whole(), "exports")
        machine.act("export", export(machine, "b", "hv1"))
        assert [(each["volume"], each.get("cannot")) for each in find(machine.whole(), "exports")] == [("b", None)]


def test_nor_if_that_was_before_the_agent_started_and_their_sizes_differ(tgt):
    source = {"type": "tgt", "devices": "/run/volumes", "clients": {HV1: "hv1"}, "timeout_s": 60}
    tgt.run("lvextend", "-L", "16M", "cinder-volumes/volume-b")
    tgt.run("truncate", "-s", "16M", "/run/volumes/volume-b")
    with RemoteMachine(tgt, "storage", source) as machine:
        machine.scan()
        for action, volume in (("export", "a"), ("export", "b"), ("unexport", "b")):
            machine.act(action, export(machine, volume, "hv1"))
    for old, new in ("ax", "ba", "xb"):
        tgt.run("lvrename", "cinder-volumes", f"volume-{old}", f"volume-{new}")
        tgt.run("mv", f"/run/volumes/volume-{old}", f"/run/volumes/volume-{new}")
    with RemoteMachine(tgt, "storage", source) as machine:
        assert find(machine.whole(), "exports", volume="b", client="hv1", cannot="unexport")
        with pytest.raises(ActionFailed, match="former name"):
            machine.act("export", export(machine, "b", "hv1"))


@pytest.mark.parametrize("swapped", [True, False])
def test_nor_if_their_sizes_are_the_same(tgt, swapped):
    source = {"type": "tgt", "devices": "/run/volumes", "clients": {HV1: "hv1"}, "timeout_s": 60}
    with RemoteMachine(tgt, "storage", source) as machine:
        machine.scan()
        for action, volume in (("export", "a"), ("export", "b"), ("unexport", "b")):
            machine.act(action, export(machine, volume, "hv1"))
    tgtadm(tgt, "update", "logicalunit", "--tid=2", "--lun=1", "--params=scsi_sn=b-serial,readonly=1")
    before = tgtadm(tgt, "show", "target")
    for old, new in ("ax", "ba", "xb") if swapped else ():
        tgt.run("mv", f"/run/volumes/volume-{old}", f"/run/volumes/volume-{new}")
    with RemoteMachine(tgt, "storage", source) as machine:
        machine.scan()
        if swapped:
            with pytest.raises(ActionFailed, match="former name"):
                machine.act("export", export(machine, "b", "hv1"))
            assert {each["volume"] for each in find(machine.whole(), "exports", cannot="unexport")} == {"a", "b"}
        else:
            machine.act("export", export(machine, "b", "hv1"))
            assert tgtadm(tgt, "show", "target").split() == [*before.split(), HV1]


@pytest.mark.parametrize(("renamings", "is_swap"), [("ax ba xb", True), ("ax xa", False)])
def test_each_volume_has_its_own_clients_whatever_its_name(tgt, renamings, is_swap):
    source = {"type": "tgt", "devices": "/run/volumes", "clients": {HV1: "hv1"}, "timeout_s": 60}
    with RemoteMachine(tgt, "storage", source) as machine:
        machine.scan()
        for action, volume in (("export", "a"), ("export", "b"), ("unexport", "b")):
            machine.act(action, export(machine, volume, "hv1"))
    for old, new in renamings.split():
        tgt.run("lvrename", "--config=backup/archive=0", f"cinder-volumes/volume-{old}", f"volume-{new}")
        tgt.run("mv", f"/run/volumes/volume-{old}", f"/run/volumes/volume-{new}")
    with RemoteMachine(tgt, "storage", source) as machine:
        for _ in range(2):  # The second scan knows where tgtd's records are.
            found = {(each["volume"], each["client"], each.get("cannot")) for each in find(machine.whole(), "exports")}
            assert found == ({("b", "hv1", "unexport"), ("a", "bare", "unexport")} if is_swap else {("a", "hv1", None)})
