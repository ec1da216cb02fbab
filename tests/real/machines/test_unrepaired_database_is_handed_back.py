"""See journal/bugs/unrepaired-database-is-handed-back.md."""

from rollcall.database.mysql.scratch import scratch_server
from tests.real.machines import sampled


def test_nothing_is_released_until_the_whole_repair_has_been_applied(tmp_path):
    with sampled.rebuilt(tmp_path) as cloud, scratch_server() as server:
        cloud.cli(*sampled.REPAIR)
        login, script = sampled.restore(cloud, server, tmp_path), (tmp_path / "repair/verified.sql").read_text()
        (nowhere := tmp_path / "nowhere.cnf").write_text(f"[client]\nsocket={tmp_path}/none\n")
        server.execute([script.rpartition("COMMIT")[0]], "a repair that is cut off")
        for each in (nowhere, login):
            cloud.cli(*sampled.HAND_BACK, each, codes=(3,))
            assert cloud.read(0, "status")["generation"]
        server.execute([script], "the repair")
        cloud.cli(*sampled.HAND_BACK, login)
        assert not cloud.read(0, "status")["generation"]
