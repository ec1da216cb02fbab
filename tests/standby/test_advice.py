"""Messages that sent an operator the wrong way: journal/bugs/advice-that-is-refused.md."""

from rollcall.backup import read_backup
from rollcall.replica.queries import status
from tests.standby.test_cycle import Cycle


def test_only_an_incident_asks_to_hold_the_daemons():
    desk = Cycle(hypervisors=2)
    desk.stand_by()
    assert "plan hold" not in " ".join(status._notices(desk.world, {}))
    desk.begin(generation=desk.next_generation())
    desk.work(3)
    assert "plan hold" in " ".join(status._notices(desk.world, {}))


def test_how_a_host_migrates_is_not_unfinished_work(tmp_path):
    (tmp_path / "hosts.csv").write_text("host,kind,migrations\na,hypervisor,overlap\n")
    assert not [note for note in read_backup([tmp_path]).notes if "unfinished" in note]
