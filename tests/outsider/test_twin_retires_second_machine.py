"""See journal/bugs/twin-retires-second-machine.md. With `ROLLCALL_CONTROL=1` the machine has a name of its own."""

import json
import shutil

import pytest

from tests.outsider.cloud import until
from tests.outsider.scripted import change, rebuilt, verdict
from tests.outsider.small_cloud import CONTROL, SUBNET, VOLUME, guest, provision, roll_call, setting_up, start_copy


def hosts_say(cloud, words):
    until(lambda: words in str(cloud.get(0, "hosts")[1]))


def has_reported(cloud, vm, host):
    return f"agent:{host}" in str(cloud.get(0, "explain", kind="vm", id=vm)[1])


@pytest.mark.parametrize("power", ["running", "stopped"])
def test_a_twin_on_another_host_does_not_write_off_a_silent_machine(tmp_path, power):
    """`db` runs on the silent machine throughout. Host `b` gets a twin of it, which is then deleted."""
    owner = "c" if CONTROL else "a"
    db, twin = (guest("db", host, "10.1.0.6", volume="v") for host in (owner, "b"))
    twin["vms"][0]["power"] = power
    machines = {host: ("hypervisor", {}) for host in "abc"} | {"st": ("storage", {"volumes": [VOLUME]})}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            if CONTROL:
                change(cloud, "c", db)
            else:
                cloud.kill("a")
                config = shutil.copytree(tmp_path / "agents/a", tmp_path / "agents/copy") / "agent.toml"
                config.write_text(config.read_text().replace("/a.json", "/copy.json"))
                (tmp_path / "copy.json").write_text(json.dumps(db))
                start_copy(cloud)
            until(lambda: has_reported(cloud, "db", owner))
            cloud.kill("c" if CONTROL else "copy")
            hosts_say(cloud, "silent" if CONTROL else "no answer now from 2")
            if not CONTROL:
                cloud.start_agent("a")
                hosts_say(cloud, "no answer now from 1")
            roll_call(cloud)
            assert verdict(cloud, "vm", "db") in ("conflict", "unreachable")
            change(cloud, "b", twin)
            roll_call(cloud)
            found = [verdict(cloud, "vm", "db"), verdict(cloud, "scope", "cloud")]
            change(cloud, "b", {}, {"remove": twin, "why": "deleted"})
            roll_call(cloud)
            found += [verdict(cloud, "vm", "db"), provision(cloud, host="b", volume="v")["outcome"]]
        assert not {"live", "complete", "absent", "created"} & set(found), found
