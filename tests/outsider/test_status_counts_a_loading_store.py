"""See journal/bugs/status-counts-a-loading-store.md."""

from tests.outsider.cloud import until
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, rebuilt, setting_up


def test_a_restarted_replica_counts_as_working_only_once_it_can_answer(tmp_path):
    machines = {"a": ("hypervisor", guest("web", "a", "10.1.0.5"))}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:

        def said_to_work():
            return "3 of 3 working" in cloud.cli("status", "--config", cloud.only(0), codes=(0, 5))

        with setting_up():
            cloud.kill(2)
            until(lambda: cloud.get(0, "replica")[1].get("silent") == [2])
            cloud.start(2)
            store = until(lambda: cloud.parts(2, "rollcall-store"))[0]
            if CONTROL:
                cloud.ready(2)
            else:
                store.suspend()  # In place of a long log to apply, which would take minutes to write.
            until(lambda: cloud.get(0, "replica")[1].get("silent") == [])
            until(lambda: cloud.get(2, "replica")[0])
            answers = cloud.get(2, "read", kind="vm", id="web")[0] == 200
        assert answers or not any(said_to_work() for _ in range(20))
