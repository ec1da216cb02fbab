"""See journal/bugs/silent-former-client.md."""

from tests.outsider.cloud import until
from tests.outsider.estate import row
from tests.outsider.scripted import change, rebuilt, verdict
from tests.outsider.small_cloud import CONTROL, SUBNET, VOLUME, guest, roll_call, setting_up
from tests.outsider.test_departures import start_gateway, stop_gateway


def served(*clients):
    return {"volumes": [VOLUME], "exports": [row("exports", "v", "st", client) for client in clients]}


def test_an_attachment_that_left_a_silent_host_with_its_vm_is_not_absent(tmp_path):
    plain, plugged = guest("web", "a", "10.1.0.5"), guest("web", "a", "10.1.0.5", volume="v")
    machines = {"a": ("hypervisor", plain), "b": ("hypervisor", {}), "st": ("storage", served())}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}, behind_gateway=["a"]) as cloud:
        with setting_up():
            stop_gateway(cloud)
            until(lambda: verdict(cloud, "vm", "web") == "unreachable")
            change(cloud, "st", served("a"))
            change(cloud, "a", plugged)
            change(cloud, "st", served("a", "b"))
            change(cloud, "a", {}, {"remove": plugged, "why": "migrated", "migration": "m", "destination": "b"})
            if not CONTROL:
                change(cloud, "st", served("b"))
            roll_call(cloud)
            roll_call(cloud)
            meanwhile = verdict(cloud, "attachment", "web", "v")
            start_gateway(cloud)
            until(lambda: verdict(cloud, "attachment", "web", "v") == "moving")
        assert meanwhile != "absent"
