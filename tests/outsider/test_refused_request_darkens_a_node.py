"""See journal/bugs/refused-request-darkens-a-node.md. In the control, the refused request names no such volume."""

from tests.outsider.cloud import own_name, until
from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, SUBNET, VOLUME, provision, rebuilt, setting_up

NODE = own_name("st")


def test_a_refused_request_does_not_make_a_storage_node_unreachable_while_it_removes_a_leftover(tmp_path):
    node = {
        "volumes": [VOLUME | {"volume": name, "host": NODE} for name in ("v", "other")],
        "exports": [row("exports", "v", NODE, "a")],
    }
    with rebuilt(tmp_path, {"a": ("hypervisor", {}), NODE: ("storage", node)}, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            cloud.cli("plan", "leftovers", "--out", "plan.json")
            cloud.cli("approve", "plan.json", "--count", 1)
            with cloud.editing(NODE):  # The action waits for this lock.
                cloud.spawn("apply", "apply", "plan.json")
                until(lambda: cloud.acting(NODE))
                assert provision(cloud, volume="none" if CONTROL else "v")["outcome"] == "refused"
                reading = cloud.read(0, "read", kind="volume", id="other")
            cloud.finish("apply")
        assert (reading["state"], reading["reason"]) == ("live", ""), reading
