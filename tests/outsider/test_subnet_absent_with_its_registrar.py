"""See journal/bugs/subnet-absent-with-its-registrar.md."""

import json

from tests.outsider.cloud import until
from tests.outsider.estate import read_table, row
from tests.outsider.small_cloud import CONTROL, guest, provision, rebuilt, roll_call, setting_up, state


def test_a_subnet_in_use_is_not_absent_once_its_registrar_is_retired(tmp_path):
    """In the control it has no registrar. The export's absent rows are left out of the next backup."""
    subnet = row("subnets", "s", "n", "10.1.0.0/24", "", "" if CONTROL else "sw", gateway_ip="10.1.0.1")
    bindings = [] if CONTROL else [row("ips", "s", "10.1.0.5", "port-web", "sw", "false")]
    machines = {"a": ("hypervisor", guest("web", "a", "10.1.0.5"))}
    machines |= {"sw": ("switch", {"subnets": [subnet], "ips": bindings})}
    with rebuilt(tmp_path, machines, {"subnets": [subnet]}) as cloud:
        with setting_up():
            cloud.kill("sw")
            until(lambda: cloud.get(0, "status")[1].get("hosts", {}).get("silent"))
            cloud.cli("retire", "--host", "sw")
            roll_call(cloud)
            cloud.cli("seal", "s")
            assert provision(cloud)["outcome"] == "created"
            assert state(cloud, "ip", "10.1.0.5", "s") == "live"
            cloud.cli("export", "--out", "rebuilt")
            (exported,) = read_table(tmp_path / "rebuilt/subnets.csv")
            checks = json.loads(cloud.cli("doctor", "--backup", "rebuilt", "--json", codes=(0, 1)))
            next_backup = next(check["detail"] for check in checks if check["check"] == "backup")
        found = state(cloud, "subnet", "s"), exported["state"], next_backup
        assert "absent" not in found and "1 subnets" in next_backup, found
