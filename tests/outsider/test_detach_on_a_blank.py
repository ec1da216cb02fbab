"""See journal/bugs/detach-on-a-blank.md and journal/bugs/detach-removes-its-own-ground.md."""

import json

from tests.outsider.cloud import until
from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, rebuilt, setting_up

UNTOLD = {"volume": "v", "host": "st", "size_gb": "1"}
UNSEEN = UNTOLD | {"unseen": "multiattach"}


def machines(on_b, volume):
    on_a = guest("one", "a", "10.1.0.5", volume="v")
    return {"a": ("hypervisor", on_a), "b": ("hypervisor", on_b), "st": ("storage", {"volumes": [volume]})}


def resolve(cloud):
    cloud.cli("resolve", "volume", "v", "--keep", "one", "--out", "plan.json", codes=(0, 3))
    if (cloud.folder / "plan.json").exists():
        cloud.cli("approve", "plan.json", "--yes")
        cloud.cli("apply", "plan.json", codes=(0, 1, 3))


def test_a_node_that_leaves_out_the_kind_does_not_show_that_a_volume_is_single_attach(tmp_path):
    """The backup has it as multi-attach. In the control, the node's script says that it cannot see the kind."""
    two = guest("two", "b", "10.1.0.6", volume="v")
    backup = {"subnets": [SUBNET], "volumes": [row("volumes", "v", "st", 1, "p", "true")]}
    with rebuilt(tmp_path, machines(two, UNSEEN if CONTROL else UNTOLD), backup) as cloud:
        with setting_up():
            resolve(cloud)
        assert cloud.tables("b")["attachments"] == two["attachments"]


def test_nor_if_the_volume_has_become_multiattach_since_the_backup(tmp_path):
    two = guest("two", "b", "10.1.0.6", volume="v")
    backup = {"subnets": [SUBNET], "volumes": [row("volumes", "v", "st", 1, "p", "false")]}
    with rebuilt(tmp_path, machines(two, UNTOLD), backup) as cloud:
        until(lambda: "conflict:volume" in json.dumps(cloud.get(0, "queue")[1]))
        resolve(cloud)
        assert cloud.tables("b")["attachments"] == two["attachments"]
        cloud.cli("volume", "kind", "multi", "v")
        assert json.loads(cloud.cli("get", "volume", "v", "--json"))["state"] == "live"


def test_a_plan_goes_on_after_it_has_removed_the_attachment_that_showed_the_kind(tmp_path):
    """In the control, that attachment is the last to go."""
    first, last = guest("x", "b", "10.1.0.6", volume="v"), guest("y", "b", "10.1.0.7", volume="v")
    (last if CONTROL else first)["attachments"][0] |= {"shareable": "false"}
    both = {table: first[table] + last[table] for table in first}
    with rebuilt(tmp_path, machines(both, UNSEEN), {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            until(lambda: "conflict:volume" in json.dumps(cloud.get(0, "queue")[1]))
            resolve(cloud)
            assert cloud.acts()
        assert not cloud.tables("b")["attachments"]
