"""Every process of the last release is killed while a batch of its hand-back is watched, and this one goes on."""

from tests.outsider import machine, releases
from tests.outsider.cloud import Cloud, slow, until
from tests.outsider.small_cloud import SUBNET, guest, in_backup, setting_up

pytestmark = slow
HOSTS, DAEMON = "abcdef", "site-daemon"  # Their batches have one, four and one.
HOLDER = f"""import json, runpy, sys
with runpy.run_path({machine.__file__!r})["editing"](sys.argv[1]) as tables:
    tables["legacy"] = [{DAEMON!r}] * (json.load(sys.stdin)["action"] != "hold")
"""


def hold_everyone(cloud, old):
    guests = {host: guest(f"on-{host}", host, f"10.1.0.{number}") for number, host in enumerate(HOSTS, 5)}
    cloud.start(*cloud.replicas, source=old)
    machines = {host: ("hypervisor", rows | {"subnets": [SUBNET], "legacy": [DAEMON]}) for host, rows in guests.items()}
    cloud.add_agents(machines, source=old)
    (script := cloud.folder / "holder.py").write_text(HOLDER)
    for host in HOSTS:
        cloud.kill(host)
        text = (config := cloud.folder / f"agents/{host}/agent.toml").read_text().replace(machine.__file__, str(script))
        config.write_text(text.replace("act = ", 'actions = ["hold", "unhold"], gap_s = 0, act = '))
        cloud.spawn(host, "agent", "--config", config, source=old)
    listed = [in_backup(rows) for rows in guests.values()]
    backup = {table: [row for each in listed for row in each[table]] for table in listed[0]}
    cloud.rebuild(backup | {"subnets": [SUBNET]}, source=old)
    for command in ("roster confirm", "plan hold", "approve plan.json --yes", "apply plan.json", "call", "handback"):
        cloud.cli(*command.split(), source=old)


def running_free(cloud):
    return {host for host in HOSTS if cloud.tables(host)["legacy"]}


def test_the_hand_back_goes_on_and_leaves_no_daemon_held(tmp_path, tmp_path_factory):
    old = releases.build(releases.LAST, tmp_path_factory.mktemp("release"))
    with Cloud(tmp_path, source=old) as cloud:
        with setting_up():
            hold_everyone(cloud, old)
            cloud.spawn("handback", "handback", "--backup", "handback/export", "--watch", 5, source=old)
            until(lambda: len(running_free(cloud)) == 5 and cloud.read(0, "handback")["watch_left_s"])
            for name in list(cloud.running):
                cloud.kill(name)
            assert len(running_free(cloud)) == 5
        cloud.start(*cloud.replicas)
        for host in HOSTS:
            cloud.start_agent(host)
        cloud.ready()
        until(lambda: cloud.hosts_are("covered", "reported"))
        cloud.cli("handback")
        ended = cloud.read(0, "handback")
        assert (ended["in_incident"], ended["left"], running_free(cloud)) == (False, {}, set(HOSTS))
        assert not cloud.tracebacks()
