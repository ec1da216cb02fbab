"""See journal/bugs/recast-claim-splits-replicas.md. In the control, no replica restarts."""

import uuid

from tests.outsider.cloud import until
from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, guest, provision, rebuilt, request_id, roll_call, setting_up, state

IP, FORMER = "10.1.0.5", "10.1.0.9"
OLD_CARD, NEW_CARD = "02:00:00:00:00:01", "02:00:00:00:00:02"
SUBNETS = [row("subnets", "s", "n", "10.1.0.0/24", "", "sw"), row("subnets", "t", "m", "10.1.0.0/24", "", "")]


def machines():
    """The stopped VM's port is on s's network, and claims an address under t which DHCP now gives to another."""
    old, heir = guest("old", "a", FORMER, "t"), guest("heir", "b", FORMER, "t")
    old["vms"][0] |= {"power": "stopped", "manager": "nova"}
    old["ports"][0] |= {"owned_by": "metadata", "mac": OLD_CARD}
    heir["ports"][0] |= {"network": "m", "mac": NEW_CARD}
    lease = row("ips", "t", FORMER, "", "dhcp", "false", witness="true", mac=NEW_CARD)
    hypervisors = {"a": ("hypervisor", old), "b": ("hypervisor", heir), "dark": ("hypervisor", {})}
    return hypervisors | {
        "dhcp": ("switch", {"ips": [lease], "subnets": SUBNETS[1:]}),
        "sw": ("switch", {"subnets": SUBNETS[:1]}),
    }


def test_a_restarted_replica_agrees_on_a_provision_after_a_claim_became_a_hold(tmp_path):
    wish = {"vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1, "subnet": "s", "ip": IP}
    with rebuilt(tmp_path, machines(), {"subnets": SUBNETS}, dark=["dark"]) as cloud:
        with setting_up():
            for number in cloud.replicas:
                until(lambda number=number: cloud.get(number, "read", kind="ip", id=IP, within="s")[0] == 200)
            with cloud.editing("dhcp") as tables:
                tables["hosts"] = [{"host": "dhcp", "omits": "service-ports"}]
                tables["ips"].append(row("ips", "t", "10.1.0.10", "", "dhcp", "false", witness="true", mac=OLD_CARD))
            until(lambda: state(cloud, "ip", FORMER, "t") == "live")
            if not CONTROL:
                follower = next(number for number in (1, 2) if number != cloud.leader())
                cloud.kill(follower)
                cloud.start(follower)
                cloud.ready()
            roll_call(cloud)
            wish["request"] = request_id(cloud)
            outcome = provision(cloud, **wish)["outcome"]
            answers = [
                until(lambda number=number: cloud.post(number, "provision", **wish)[1].get("outcome"))
                for number in cloud.replicas
            ]
        assert answers == [outcome] * 3
