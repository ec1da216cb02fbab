"""See journal/bugs/standby-refuses-an-ordinary-night.md."""

import pytest

from tests.outsider.small_cloud import in_backup, roll_call
from tests.outsider.test_standby_loses_only_records import BOTH, OTHER, WHOLE, night, standing_by


@pytest.mark.parametrize("host", ["working", "dead"])
def test_a_backup_is_taken_after_an_owner_has_deleted_a_vm(tmp_path, host):
    with standing_by(tmp_path, BOTH | {"ips": []}, WHOLE) as cloud:
        if host == "dead":
            cloud.silence("a")
        else:
            with cloud.editing("a") as tables:
                tables.update(OTHER | {"ips": []})
            roll_call(cloud)
        is_taken = night(cloud, WHOLE | in_backup(OTHER))
    assert is_taken
