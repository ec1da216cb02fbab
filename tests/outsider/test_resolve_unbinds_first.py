"""Two ports have an address, and the registrar binds it to the one that is to lose it."""

from tests.outsider.cloud import until
from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, guest, rebuilt, roll_call, setting_up

SUBNET = row("subnets", "s", "n", "10.1.0.0/24", "", "sw")
IP = "10.1.0.5"


def test_a_conflict_is_resolved_whichever_of_the_losers_rows_came_first(tmp_path):
    machines = {"a": ("hypervisor", guest("keeper", "a", IP)), "b": ("hypervisor", {})}
    machines["sw"] = ("switch", {"subnets": [SUBNET]})
    # The usual order: an address is bound, and then its VM starts.
    news = [("sw", {"ips": [row("ips", "s", IP, "port-loser", "sw", "false")]}), ("b", guest("loser", "b", IP))]
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            for host, rows in news[::-1] if CONTROL else news:
                with cloud.editing(host) as tables:
                    tables.update(rows)
                roll_call(cloud)
            until(lambda: "--keep port-keeper" in str(cloud.get(0, "queue")[1]))
            for _ in range(2):  # A plan that lapses says to draft it again.
                if cloud.tables("b")["ips"]:
                    (tmp_path / "plan.json").unlink(missing_ok=True)
                    cloud.cli("resolve", "ip", IP, "--subnet", "s", "--keep", "port-keeper")
                    cloud.cli("approve", "plan.json", "--yes")
                    said = cloud.cli("apply", "plan.json", codes=(0, 1, 3)) + cloud.log("cli")[-400:]
        assert not cloud.tables("b")["ips"] and not cloud.tables("sw")["ips"], said
