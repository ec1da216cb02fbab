"""See journal/bugs/refused-verify-erases-the-verdict.md."""

import pytest

from rollcall.database.mysql.scratch import scratch_server
from tests.openstack import samples
from tests.outsider.small_cloud import setting_up
from tests.real.machines import sampled


@pytest.mark.parametrize("again", [True, False])
def test_a_refusal_changes_nothing(tmp_path, again):
    with sampled.rebuilt(tmp_path) as cloud, scratch_server() as server:
        with setting_up():
            cloud.cli(*sampled.REPAIR)
            before = sorted(path.name for path in (tmp_path / "repair").iterdir())
            login = sampled.restore(cloud, server, tmp_path)
            server.execute([(tmp_path / "repair/verified.sql").read_text()], "the repair")
            cloud.cli(*sampled.HAND_BACK, login)
            if again:
                cloud.cli("verify", "repair", "--dump", samples.DUMP, codes=(3,))
        assert sorted(path.name for path in (tmp_path / "repair").iterdir()) == before
