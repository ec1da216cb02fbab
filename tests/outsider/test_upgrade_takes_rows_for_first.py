"""A volume that another VM attached later does not explain the export of a VM that is between hosts."""

import pytest

from tests.outsider.cloud import Cloud, slow
from tests.outsider.estate import row
from tests.outsider.test_upgrade import SUBNETS, latest, old, upgrade, vm_on  # noqa: F401

pytestmark = slow


@latest
@pytest.mark.parametrize("upgraded", [True, False])
def test_a_vm_whose_trace_is_an_export_stays_unknown(tmp_path, old, upgraded):  # noqa: F811
    """v5 has left a, and its volume is exported to b, where it has yet to arrive."""
    source, volumes = old if upgraded else None, [row("volumes", "x", "st", 1, "p", "true")]
    storage = {"volumes": volumes, "exports": [row("exports", "x", "st", "b")]}
    backup = {"subnets": SUBNETS[:1], "volumes": volumes, "attachments": [row("attachments", "x", "v5", "a")]}
    with Cloud(tmp_path, source=source) as cloud:
        cloud.start(*cloud.replicas, source=source)
        cloud.add_agents({"a": ("hypervisor", {}), "b": ("hypervisor", {}), "st": ("storage", storage)}, source=source)
        cloud.rebuild(backup | vm_on("a", 5), source=source)
        cloud.cli("roster", "confirm", source=source)
        with cloud.editing("b") as tables:
            tables.update(vm_on("b", 6), attachments=[row("attachments", "x", "v6", "b")])
        cloud.cli("call", source=source)
        upgrade(cloud)
        cloud.cli("call")
        assert cloud.read(0, "read", kind="vm", id="v5")["state"] == "unknown"
