"""See journal/bugs/old-disk-undoes-restore.md."""

from tests.outsider.cloud import Cloud, until
from tests.outsider.small_cloud import decide


def test_disks_of_an_earlier_restore_wait_for_the_operator_and_then_give_way(tmp_path):
    def stop():
        for number in cloud.replicas:
            cloud.kill(number)

    def consenting(number):
        return "--config", cloud.site / f"replica-{number}/server.toml", "--accept-data-loss"

    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.ready()
        cloud.cli("snapshot", "save", "saved")
        for history in ("original", "restored"):
            stop()
            for number in cloud.replicas:
                (cloud.site / f"replica-{number}/data").rename(tmp_path / f"{history}-{number}")
                cloud.cli("snapshot", "restore", "saved", *consenting(number))
            cloud.start(*cloud.replicas)
            cloud.ready()
        assert decide(cloud, "rollcall")["index"]
        until(lambda: "Called the roll" in cloud.cli("audit", "--config", cloud.only(0)))
        stop()
        for number in (1, 2):
            (data := cloud.site / f"replica-{number}/data").rename(tmp_path / f"latest-{number}")
            (tmp_path / f"restored-{number}").rename(data)
        cloud.start(*cloud.replicas)
        until(lambda: "replicas 1, 2 went through a restore" in str(cloud.get(0, "replica")))
        cloud.cli("override", *consenting(0), "--keep-this-history")
        cloud.ready()
        assert "Called the roll" in cloud.cli("audit", "--config", cloud.only(2)) and not cloud.tracebacks()
