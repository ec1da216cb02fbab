"""The backup has a volume as multi-attach and on VM v alone. No machine can tell its kind, and VM w has it too."""

from tests.ledger.desk import Desk, host_row, rows, vm
from tests.sim.truth import merged


def test_the_backup_vouches_only_for_the_attachments_that_it_lists():
    volume = {"volume": "d", "host": "st"}
    listed = rows(hosts=map(host_row, ("a", "b", "st")), volumes=[volume | {"multiattach": "true"}])
    desk = Desk(merged(listed, vm("v", "a", volume="d")))
    desk.join("a", vm("v", "a", volume="d"))
    desk.join("b", vm("w", "b", volume="d"))
    desk.join("st", rows(volumes=[volume | {"unseen": "multiattach"}]))
    desk.settle()
    assert desk.read("volume", "d") == "unknown conflict"
