"""A host that answers counts in the rack where its cable shows it, although the backup has it in another."""

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import row, write_tables
from tests.outsider.small_cloud import guest, provision, roll_call, setting_up

SUBNET = row("subnets", "s", "n", "10.1.0.0/24", "r2", "")


def switch(name, *peers):
    return "switch", {"links": [row("links", name, peer) for peer in peers]}


def test_a_provision_calls_a_host_that_is_cabled_into_the_subnets_reach(tmp_path):
    """Its agent names no rack, and scans only for a roll call."""
    machines = {"a": ("hypervisor", {}), "b": ("hypervisor", {"subnets": [SUBNET]}), "moved": ("hypervisor", {})}
    machines |= {"sw1": switch("sw1", "a"), "sw2": switch("sw2", "b", "moved")}
    with Cloud(tmp_path) as cloud:
        with setting_up():
            cloud.add_agents(machines, racks={"b": "r2", "sw2": "r2", "moved": "r1"})
            cloud.kill("moved")
            config = tmp_path / "agents/moved/agent.toml"
            lines = [line for line in config.read_text().splitlines() if not line.startswith("rack =")]
            config.write_text("\n".join([*lines, "poll_s = 600\n"]))
            cloud.start_agent("moved")
            cloud.start(*cloud.replicas)
            write_tables(tmp_path / "backup", {"hosts": cloud.hosts, "subnets": [SUBNET]})
            cloud.ready()
            until(lambda: cloud.hosts_are("connected"))
            cloud.cli("rebuild", "--backup", "backup")
            roll_call(cloud)
            assert provision(cloud, ip="10.1.0.6", host="b")["outcome"] == "created"
            roll_call(cloud)
        with cloud.editing("moved") as tables:
            tables |= guest("old", "moved", "10.1.0.7")
        assert provision(cloud, ip="10.1.0.7", host="b")["outcome"] == "refused"
