"""See journal/bugs/detach-beside-a-dark-node.md. In the control, the storage node answers."""

import json
import shlex

import pytest

from tests.outsider.cloud import until
from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, in_backup, rebuilt, setting_up

SHARED = row("volumes", "v", "st", 1, "p", "true")
ONE, TWO = guest("one", "a", "10.1.0.5", volume="v"), guest("two", "b", "10.1.0.6", volume="v")
MACHINES = {
    "a": ("hypervisor", ONE),
    "b": ("hypervisor", TWO),
    "st": ("storage", {"volumes": [SHARED], "exports": [row("exports", "v", "st", host) for host in "ab"]}),
}
BEFORE_ITS_RETYPE = in_backup(ONE) | {"volumes": [SHARED | {"multiattach": "false"}]}


@pytest.mark.parametrize(
    ("backup", "command"),
    [
        pytest.param({}, "resolve volume v --keep one", id="newer than the backup"),
        pytest.param(BEFORE_ITS_RETYPE, "plan conflicts double-attachments --keep backup", id="retyped since"),
    ],
)
def test_a_multiattach_volume_stays_with_both_its_vms(tmp_path, backup, command):
    with rebuilt(tmp_path, MACHINES, {"subnets": [SUBNET]} | backup, dark=[] if CONTROL else ["st"]) as cloud:
        with setting_up():
            if cloud.read(0, "read", kind="volume", id="v")["reason"] == "conflict":
                until(lambda: "conflict:volume" in json.dumps(cloud.get(0, "queue")[1]))
            cloud.cli(*command.split(), "--out", "plan.json", codes=(0, 3))
            if (tmp_path / "plan.json").exists():
                cloud.cli("approve", "plan.json", "--yes")
                cloud.cli("apply", "plan.json", codes=(0, 1, 3))
        assert cloud.tables("b")["attachments"] == TWO["attachments"]


def test_a_node_that_cannot_see_the_kind_leaves_the_detach_to_the_operator(tmp_path):
    """As with RBD and tgt."""
    served = MACHINES["st"][1] | {"volumes": [SHARED | {"multiattach": "false", "unseen": "multiattach"}]}
    with rebuilt(tmp_path, MACHINES | {"st": ("storage", served)}, {"subnets": [SUBNET]} | BEFORE_ITS_RETYPE) as cloud:
        until(lambda: "conflict:volume" in json.dumps(cloud.get(0, "queue")[1]))
        for command in ("resolve volume v --keep one", "plan conflicts double-attachments --keep backup"):
            cloud.cli(*command.split(), "--out", "plan.json", codes=(0, 3))
            assert not (tmp_path / "plan.json").exists()
        (item,) = [item for item in cloud.read(0, "queue") if item["cause"] == "conflict"]
        cloud.cli(*shlex.split([line for line in item["commands"] if "plan detach" in line][-1])[1:])
        cloud.cli("approve", "plan.json", "--yes")
        cloud.cli("apply", "plan.json")
        assert cloud.tables("a")["attachments"] == ONE["attachments"] and not cloud.tables("b").get("attachments")
