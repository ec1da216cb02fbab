"""See journal/bugs/second-machine-detaches.md. With `ROLLCALL_CONTROL=1` the second machine is empty."""

import json
import shutil

from tests.outsider.cloud import until
from tests.outsider.scripted import rebuilt, verdict
from tests.outsider.small_cloud import CONTROL, SUBNET, VOLUME, guest, provision, roll_call, setting_up, start_copy


def test_an_older_definition_on_a_cloned_disk_does_not_free_the_first_machines_volume(tmp_path):
    web, older = guest("web", "a", "10.1.0.5", volume="v"), guest("web", "a", "10.1.0.5")
    defined = older | {"vms": [older["vms"][0] | {"power": "stopped"}]}
    machines = {"a": ("hypervisor", web), "b": ("hypervisor", {}), "st": ("storage", {"volumes": [VOLUME]})}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            cloud.kill("a")
            until(lambda: not cloud.hosts_are("covered"))
            config = shutil.copytree(tmp_path / "agents/a", tmp_path / "agents/copy") / "agent.toml"
            config.write_text(config.read_text().replace("/a.json", "/copy.json").replace("agents/a/", "agents/copy/"))
            (tmp_path / "copy.json").write_text(json.dumps({} if CONTROL else defined))
            start_copy(cloud)
            roll_call(cloud)
            roll_call(cloud)
            found = verdict(cloud, "attachment", "web", "v"), provision(cloud, host="b", volume="v")["outcome"]
            assert cloud.tables("a") == web
        assert found[0] != "absent" and found[1] == "refused", found
