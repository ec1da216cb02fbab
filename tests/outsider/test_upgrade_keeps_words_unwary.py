"""See journal/bugs/upgrade-keeps-words-unwary.md. In the controls, this version took the operator's word."""

from tests.outsider.cloud import Cloud, slow, until
from tests.outsider.estate import row, write_tables
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, provision, roll_call, setting_up
from tests.outsider.test_upgrade import latest, old, stop, upgrade  # noqa: F401

pytestmark = [slow, latest]
TAKEN = "10.1.0.6"


def test_a_roster_from_before_the_upgrade_places_a_host_only_until_it_is_unplugged(tmp_path, old):  # noqa: F811
    source, subnet = None if CONTROL else old, row("subnets", "s", "n", "10.1.0.0/24", "r2", "")
    links = [{"host": "sw1", "peer": peer} for peer in ("a", "moved")]
    machines = {"a": ("hypervisor", {}), "moved": ("hypervisor", {}), "sw1": ("switch", {"links": links})}
    machines |= {"b": ("hypervisor", {"subnets": [subnet]})}
    with Cloud(tmp_path, source=source) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas, source=source)
            cloud.add_agents(machines, source=source, racks={"b": "r2"})
            cloud.rebuild({"subnets": [subnet]}, source=source)
            cloud.cli("roster", "confirm", "roster/hosts.csv", source=source)
            upgrade(cloud)
            roll_call(cloud)
            cloud.kill("moved")
            with cloud.editing("sw1") as tables:
                tables["links"] = links[:1]
            with cloud.editing("moved") as tables:
                tables |= guest("web", "moved", TAKEN)
            until(lambda: cloud.get(0, "status")[1].get("hosts", {}).get("silent"))
            roll_call(cloud)
            scope = cloud.read(0, "read", kind="scope", id="subnet:s")["state"]
            answer = provision(cloud, ip=TAKEN)
        assert (scope, answer["outcome"]) == ("blocked", "refused"), answer


def test_a_seal_waits_for_a_host_whose_retirement_from_before_the_upgrade_is_taken_back(tmp_path, old):  # noqa: F811
    source = None if CONTROL else old
    with Cloud(tmp_path, source=source) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas, source=source)
            cloud.add_agents({"a": ("hypervisor", {}), "b": ("hypervisor", guest("web", "b", TAKEN))}, source=source)
            cloud.kill("b")
            write_tables(tmp_path / "backup", {"hosts": cloud.hosts, "subnets": [SUBNET]})
            cloud.hosts.pop()
            cloud.ready()
            until(lambda: cloud.hosts_are("connected"))
            cloud.cli("rebuild", "--backup", "backup", source=source)
            cloud.cli("roster", "confirm", source=source)
            cloud.cli("retire", "--host", "b", source=source)
            upgrade(cloud)
            roll_call(cloud)
            cloud.cli("seal", "s")
            cloud.cli("roster", "confirm", "roster/hosts.csv")
            roll_call(cloud)
            assert cloud.read(0, "status")["hosts"].get("silent") == 1
            answer = provision(cloud, ip=TAKEN)
        assert answer["outcome"] == "refused", answer
