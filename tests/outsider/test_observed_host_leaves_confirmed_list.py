"""See journal/bugs/observed-host-leaves-confirmed-list.md. In the control, a backup named the dark host."""

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import write_tables
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, provision, roll_call, setting_up

TAKEN = "10.1.0.6"


def test_a_roster_that_is_only_observed_takes_no_host_off_the_confirmed_list(tmp_path):
    machines = {"a": ("hypervisor", {"subnets": [SUBNET]}), "b": ("hypervisor", guest("web", "b", TAKEN))}
    with Cloud(tmp_path) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents(machines)
            cloud.kill("b")
            write_tables(tmp_path / "backup", {"hosts": cloud.hosts})
            cloud.hosts.pop()
            write_tables(tmp_path / "short", {"hosts": cloud.hosts})
            cloud.ready()
            until(lambda: cloud.hosts_are("connected"))
            cloud.cli("rebuild", "--observe", *("--backup", "backup") if CONTROL else ("--roster", "roster/hosts.csv"))
            assert "2 hosts" in cloud.cli("roster", "confirm")
            cloud.cli("rebuild", "--observe", "--roster", "short/hosts.csv", "--replace-backup")
            cloud.cli("rebuild")
            roll_call(cloud)
            scope = cloud.read(0, "read", kind="scope", id="cloud")["state"]
            answer = provision(cloud, ip=TAKEN)
        assert (scope, answer["outcome"]) == ("blocked", "refused"), answer
