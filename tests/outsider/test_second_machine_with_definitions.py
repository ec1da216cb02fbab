"""See journal/bugs/second-machine-with-definitions.md. With `ROLLCALL_CONTROL=1` the second machine is empty."""

import json
import shutil

from tests.outsider import small_cloud
from tests.outsider.cloud import until
from tests.outsider.estate import row
from tests.outsider.scripted import change, rebuilt, verdict
from tests.outsider.small_cloud import CONTROL, SUBNET, VOLUME, guest, provision, roll_call, setting_up, start_copy


def test_deleting_a_definition_on_a_cloned_disk_does_not_prove_the_first_machines_vm_gone(tmp_path):
    web = guest("web", "a", "10.1.0.5", volume="v")
    defined = web | {"vms": [web["vms"][0] | {"power": "stopped"}]}
    machines = {"a": ("hypervisor", web), "b": ("hypervisor", {}), "st": ("storage", {"volumes": [VOLUME]})}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            cloud.kill("a")
            until(lambda: not cloud.hosts_are("covered"))
            config = shutil.copytree(tmp_path / "agents/a", tmp_path / "agents/copy") / "agent.toml"
            config.write_text(config.read_text().replace("/a.json", "/copy.json").replace("agents/a/", "agents/copy/"))
            (tmp_path / "copy.json").write_text(json.dumps({} if CONTROL else defined))
            (tmp_path / "copy.json.scans").touch()
            start_copy(cloud)
            roll_call(cloud)
            if not CONTROL:
                change(cloud, "copy", {}, {"remove": defined, "why": "deleted"})
                until(lambda: "deleted" in str(cloud.get(0, "explain", kind="vm", id="web")[1]))
            roll_call(cloud)
            found = verdict(cloud, "vm", "web"), provision(cloud, host="b", volume="v")["outcome"]
            assert cloud.tables("a") == web
        assert found == ("conflict", "refused")


def test_a_copy_with_the_volumes_but_no_exports_does_not_free_a_volume_that_a_dark_host_uses(tmp_path):
    served = {"volumes": [VOLUME], "exports": [row("exports", "v", "st", "dark")]}
    machines = {"dark": ("hypervisor", guest("web", "dark", "10.2.0.5", "far", "v")), "st": ("storage", served)}
    machines |= {"b": ("hypervisor", {"subnets": [SUBNET | {"racks": "r1"}]})}
    with small_cloud.rebuilt(tmp_path, machines, {}, dark=["dark"], racks={"dark": "r2"}) as cloud:
        with setting_up():
            assert provision(cloud, host="b")["outcome"] == "created"
            assert provision(cloud, host="b", volume="v")["outcome"] == "refused"
            cloud.kill("st")
            until(lambda: not cloud.hosts_are("covered"))
            config = shutil.copytree(tmp_path / "agents/st", tmp_path / "agents/copy") / "agent.toml"
            config.write_text(config.read_text().replace("/st.json", "/copy.json"))
            (tmp_path / "copy.json").write_text(json.dumps({} if CONTROL else {"volumes": [VOLUME]}))
            start_copy(cloud)
            roll_call(cloud)
        assert provision(cloud, host="b", volume="v")["outcome"] == "refused"
