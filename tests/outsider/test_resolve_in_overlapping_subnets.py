"""The port that is to keep an address has it in one subnet, and is bound to it in another on the same network."""

from tests.outsider.cloud import until
from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, guest, provision, rebuilt, setting_up

IP = "10.1.0.5"
SUBNETS = [row("subnets", "s", "n", "10.1.0.0/24", "", ""), row("subnets", "t", "n", "10.1.0.0/25", "", "sw")]


def test_a_conflict_that_stands_is_not_called_over(tmp_path):
    subnet = "t" if CONTROL else "s"
    machines = {"a": ("hypervisor", {}), "b": ("hypervisor", {}), "sw": ("switch", {"subnets": SUBNETS[1:]})}
    with rebuilt(tmp_path, machines, {"subnets": SUBNETS}) as cloud:
        with setting_up():
            port = provision(cloud, subnet=subnet, ip=IP, host="a")["port"]  # Rollcall binds it in t either way.
            with cloud.editing("b") as tables:
                tables.update(guest("squatter", "b", IP, subnet))
            until(lambda: f"--subnet {subnet} --keep {port}" in str(cloud.get(0, "queue")[1]))
            for _ in range(2):  # A plan that lapses says to draft it again.
                if cloud.tables("b")["ips"]:
                    (tmp_path / "plan.json").unlink(missing_ok=True)
                    cloud.cli("resolve", "ip", IP, "--subnet", subnet, "--keep", port)
                    cloud.cli("approve", "plan.json", "--yes")
                    said = cloud.cli("apply", "plan.json", codes=(0, 1)) + cloud.log("cli")[-200:]
        assert not cloud.tables("b")["ips"], said
