"""See journal/bugs/created-on-the-wrong-host.md. With `ROLLCALL_CONTROL=1` the store is restarted, but not restored."""

import uuid

from tests.outsider.cloud import own_name, until
from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, provision, rebuilt, request_id, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import copy, restart_the_store, restore, settle

SWITCH = own_name("sw")
SUBNET = row("subnets", "s", "n", "10.1.0.0/24", "", SWITCH)
SLOWLY = """act = ["sh", "-c", 'touch binding; until [ -e go ]; do sleep 0.1; done; exec "$@"', "sh", """


def test_a_request_that_was_granted_before_a_cold_start_goes_to_no_other_host(tmp_path):
    machines = {"a": ("hypervisor", {}), "b": ("hypervisor", {}), SWITCH: ("switch", {"subnets": [SUBNET]})}
    wish = {"vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1, "subnet": "s"}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            cloud.silence(SWITCH)
            config = tmp_path / f"agents/{SWITCH}/agent.toml"
            config.write_text(config.read_text().replace("act = [", SLOWLY).replace("touch ", f"cd {tmp_path}; touch "))
            cloud.start_agent(SWITCH)
            settle(cloud, 3)
            cloud.kill("b")  # So `a` is chosen.
            settle(cloud, 2)
            wish["request"] = request_id(cloud)
            cloud.give_up_on(wish, 1)
            until((tmp_path / "binding").exists)
            cloud.start_agent("b")
            until(lambda: cloud.get(0, "status")[1].get("hosts", {}).get("covered") == 3)
            cloud.kill("a")
            restart_the_store(cloud, copy)
            (tmp_path / "go").touch()
            cloud.start_agent("a")  # Only its answer ends the first try.
            until(lambda: cloud.get(0, "status")[1].get("provisioning") == 0)
            settle(cloud, 3)
            cloud.kill("a")
            settle(cloud, 2)
            first = provision(cloud, **wish)
            assert first["outcome"] == "lapsed", first
            anew = wish | {"request": request_id(cloud)}
            assert provision(cloud, **anew)["host"] == "b"
            cloud.start_agent("a")
            restart_the_store(cloud, (lambda *_: None) if CONTROL else restore)
            until(lambda: CONTROL or cloud.get(0, "status")[1].get("phase") == "rolled-back")
            cloud.advance()
            settle(cloud, 3)
            second, told = provision(cloud, **wish), provision(cloud, **anew)
        assert second["outcome"] == "lapsed" and (told["outcome"], told["host"]) == ("created", "b")
        assert [host for host in "ab" if cloud.tables(host).get("vms")] == ["b"]
