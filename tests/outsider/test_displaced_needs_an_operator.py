"""See journal/bugs/displaced-needs-an-operator.md. `ROLLCALL_CONTROL=1` omits the triggers."""

import json
import shutil

from tests.outsider.cloud import until
from tests.outsider.estate import row
from tests.outsider.small_cloud import (
    CONTROL,
    SUBNET,
    VOLUME,
    provision,
    rebuilt,
    roll_call,
    setting_up,
    start_copy,
    state,
)


def restart(cloud, host):
    cloud.start_agent(host)
    until(lambda: cloud.hosts_are("covered"))
    roll_call(cloud)


def stop(cloud, name):
    cloud.kill(name)
    until(lambda: not cloud.hosts_are("covered"))


def test_a_registrar_whose_certificate_was_replaced_as_the_manual_says_needs_no_operator(tmp_path):
    """One lease ends while its agent is off."""
    served = SUBNET | {"registrar": "net"}
    registrar = {"subnets": [served], "ips": [row("ips", "s", "10.1.0.9", "gone", "net", "false")]}
    with rebuilt(tmp_path, {"hv": ("hypervisor", {}), "net": ("switch", registrar)}, {"subnets": [served]}) as cloud:
        with setting_up():
            (tmp_path / "token").write_text(cloud.cli("enroll", "token", "--host", "net"))
            stop(cloud, "net")
            with cloud.editing("net") as tables:
                tables["ips"] = []
            if not CONTROL:  # Moved, since a file system may give a removed folder's number to the next one.
                (tmp_path / "agents/net/credentials").rename(tmp_path / "revoked")
            cloud.cli("enroll", "join", "--token-file", "token", "--out", "agents/net")
            restart(cloud, "net")
            answer = provision(cloud)
        assert (answer["outcome"], state(cloud, "scope", "cloud")) == ("created", "complete")


def test_the_doubt_clears_once_the_second_machine_has_its_own_name_and_the_first_is_back(tmp_path):
    """That is the queue's advice. Here the second machine has a volume of its own."""
    machines = {"hv": ("hypervisor", {}), "st": ("storage", {"volumes": [VOLUME]})}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            stop(cloud, "st")
            own = [VOLUME | {"volume": "w"}]
            config = shutil.copytree(tmp_path / "agents/st", tmp_path / "agents/copy") / "agent.toml"
            config.write_text(config.read_text().replace("/st.json", "/copy.json"))
            (tmp_path / "copy.json").write_text(json.dumps({"volumes": own}))
            if not CONTROL:
                start_copy(cloud)
                roll_call(cloud)
                cloud.kill("copy")
            (tmp_path / "token").write_text(cloud.cli("enroll", "token", "--host", "st2"))
            (tmp_path / "agents/copy/credentials").rename(tmp_path / "borrowed")
            config.write_text(config.read_text().replace('"st"', '"st2"'))
            cloud.cli("enroll", "join", "--token-file", "token", "--out", "agents/copy")
            (tmp_path / "copy.json").write_text(json.dumps({"volumes": [cells | {"host": "st2"} for cells in own]}))
            cloud.hosts.append(row("hosts", "st2", "storage", "r1", "", ""))
            cloud.start_agent("copy")
            restart(cloud, "st")
            answer = provision(cloud, volume="v")
        assert (answer["outcome"], state(cloud, "scope", "cloud")) == ("created", "complete")
