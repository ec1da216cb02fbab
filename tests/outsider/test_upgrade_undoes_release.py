"""A release that every host had answered for stands, whoever is attested later."""

import pytest

from tests.outsider.cloud import Cloud, slow
from tests.outsider.test_upgrade import SUBNETS, latest, old, upgrade, vm_on  # noqa: F401
from tests.outsider.test_upgrade_during_an_action import wait

pytestmark = slow


@latest
@pytest.mark.parametrize(("upgraded", "hosts"), [(True, "ab"), (False, "abc"), (False, "ab")])
def test_a_release_from_before_an_attestation_stands(tmp_path, old, upgraded, hosts):  # noqa: F811
    source = old if upgraded else None
    with Cloud(tmp_path, source=source) as cloud:
        cloud.start(*cloud.replicas, source=source)
        cloud.add_agents({host: ("hypervisor", {}) for host in hosts}, source=source)
        cloud.rebuild(vm_on("a", 5) | {"subnets": SUBNETS[:1]}, source=source)
        for command in ("roster confirm", "call", "release --all"):
            cloud.cli(*command.split(), source=source)
        cloud.kill("b")
        wait(lambda: cloud.read(0, "status")["hosts"].get("silent"))
        cloud.cli("attest", "--host", "b", source=source)
        upgrade(cloud)
        cloud.cli("readmit", "--host", "b")
        cloud.cli("call")
        assert cloud.read(0, "read", kind="ip", id="10.1.0.5", within="wide")["state"] == "absent"


@latest
def test_a_release_beside_an_attested_host_proves_nothing_once_that_is_readmitted(tmp_path, old):  # noqa: F811
    with Cloud(tmp_path, source=old) as cloud:
        cloud.start(*cloud.replicas, source=old)
        cloud.add_agents({"a": ("hypervisor", {}), "b": ("hypervisor", {})}, source=old)
        cloud.rebuild(vm_on("a", 5) | {"subnets": SUBNETS[:1]}, source=old)
        cloud.kill("b")
        wait(lambda: cloud.read(0, "status")["hosts"].get("silent"))
        for command in ("roster confirm", "attest --host b", "call", "release --all", "readmit --host b"):
            cloud.cli(*command.split(), source=old)
        upgrade(cloud)
        cloud.cli("call")
        assert cloud.read(0, "read", kind="ip", id="10.1.0.5", within="wide")["state"] == "reserved"
