"""Poorer backups that still replace a standby's good one."""

import pytest

from tests.ledger.desk import vm
from tests.open_bugs import bug
from tests.standby.nights import Nights
from tests.standby.test_poorer_backups import database


@pytest.mark.parametrize("left", [10, bug(16, "standby-takes-backup-without-addresses")])
def test_a_backup_is_refused_in_which_many_ports_have_lost_their_addresses(left):
    desk = Nights(whole := database(30))
    desk.join("a")
    desk.base, good = {}, desk.state.backup.id
    desk.night(whole | {"ips": whole["ips"][:left]})
    assert desk.state.backup.id == good


@pytest.mark.parametrize("count", [20, bug(19, "refused-foreign-backup-replaces-good-one")])
def test_a_twin_clouds_backup_is_refused(count):
    desk = Nights(*(vm(f"prod-{n}", "a") for n in range(count)))
    good, names = desk.state.backup.id, [f"staging-{n}" for n in range(count)]
    desk.night(*(vm(name, "a") for name in names), vm_sample=names)
    assert desk.state.backup.id == good
