"""See journal/bugs/roster-outlives-a-pulled-cable.md."""

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import row, write_tables
from tests.outsider.small_cloud import CONTROL, guest, provision, roll_call, setting_up

SUBNET = row("subnets", "s", "n", "10.1.0.0/24", "r2", "")


def test_a_host_that_is_unplugged_after_the_roster_is_awaited_in_other_racks(tmp_path):
    """The switch of r1 lists all its cables, and r2 has none that does. The control confirms with no file."""
    links = [{"host": "sw1", "peer": peer} for peer in ("a", "moved")]
    machines = {"a": ("hypervisor", {}), "moved": ("hypervisor", {}), "sw1": ("switch", {"links": links})}
    machines |= {"b": ("hypervisor", {"subnets": [SUBNET]})}
    with Cloud(tmp_path) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents(machines, racks={"b": "r2"})
            write_tables(tmp_path / "backup", {"hosts": cloud.hosts, "subnets": [SUBNET]})
            cloud.ready()
            until(lambda: cloud.hosts_are("connected"))
            cloud.cli("rebuild", "--backup", "backup")
            cloud.cli("roster", "confirm", *[] if CONTROL else ["roster/hosts.csv"])
            roll_call(cloud)
            cloud.kill("moved")
            with cloud.editing("sw1") as tables:
                tables["links"] = links[:1]
            with cloud.editing("moved") as tables:
                tables |= guest("web", "moved", "10.1.0.6")
            until(lambda: cloud.get(0, "status")[1].get("hosts", {}).get("silent"))
            roll_call(cloud)
            scope = cloud.read(0, "read", kind="scope", id="subnet:s")["state"]
            answer = provision(cloud, ip="10.1.0.6")
        assert (scope, answer["outcome"]) == ("blocked", "refused"), answer
