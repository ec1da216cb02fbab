"""An old daemon that only a site's script reports."""

import json
import re

from tests.outsider import machine
from tests.outsider.cloud import Cloud, slow, until
from tests.outsider.estate import write_tables
from tests.outsider.small_cloud import SUBNET, guest, in_backup, provision, roll_call, setting_up
from tests.outsider.test_requests_through_restores import restore
from tests.outsider.test_restored_store_makes_a_vm_again import copy, restart_the_store

pytestmark = slow
ROWS = guest("web", "a", "10.1.0.5") | {"subnets": [SUBNET]}
MACHINES = {"a": ("hypervisor", ROWS | {"legacy": ["site-daemon"]})}
HOLDER = f"""import json, runpy, sys
with runpy.run_path({machine.__file__!r})["editing"](sys.argv[1]) as tables:
    tables["legacy"] = ["site-daemon"] * (json.load(sys.stdin)["action"] != "hold")
"""


def test_readiness_does_not_count_on_a_hold_that_the_script_lacks(tmp_path):
    with Cloud(tmp_path) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents(MACHINES)
            write_tables(tmp_path / "night", {"hosts": cloud.hosts} | in_backup(ROWS))
            cloud.ready()
            cloud.cli("standby", "--backup", "night")
            forecast = until(lambda: (found := cloud.read(0, "readiness"))["forecast"]["recovered"] and found)
            cloud.cli("rebuild", "--roster", "roster/hosts.csv")
            for command in ("plan", "hold"), ("approve", "plan.json", "--yes"), ("apply", "plan.json"):
                cloud.cli(*command, codes=range(4))
            outcome = provision(cloud)
        assert not forecast["ready"] or outcome["outcome"] == "created", (forecast["checks"], outcome)


def rebuild_with_a_holder(cloud, tmp_path):
    cloud.start(*cloud.replicas)
    cloud.add_agents(MACHINES)
    cloud.kill("a")
    (script := tmp_path / "holder.py").write_text(HOLDER)
    text = (config := tmp_path / "agents/a/agent.toml").read_text().replace(machine.__file__, str(script))
    config.write_text(text.replace("act = ", 'actions = ["hold", "unhold"], act = '))
    cloud.start_agent("a")
    cloud.rebuild(in_backup(ROWS))


def test_a_hand_back_after_a_restore_releases_or_names_a_held_daemon(tmp_path):
    with Cloud(tmp_path) as cloud:
        with setting_up():
            rebuild_with_a_holder(cloud, tmp_path)
            restart_the_store(cloud, copy)
            until(lambda: cloud.hosts_are("covered"))
            for command in ("plan", "hold"), ("approve", "plan.json", "--yes"), ("apply", "plan.json"):
                cloud.cli(*command)
            assert not cloud.tables("a")["legacy"]
            restart_the_store(cloud, restore)
            cloud.advance()
            until(lambda: cloud.hosts_are("covered"))
            roll_call(cloud)
            ended = json.loads(cloud.hand_back("--json"))
        assert cloud.tables("a")["legacy"] or "a" in ended["left"], ended


def test_a_restore_in_a_release_stops_it_with_commands_that_hold_the_daemon_again(tmp_path):
    def carry_out(*commands):
        for command in (*commands, ("approve", "plan.json", "--yes"), ("apply", "plan.json")):
            cloud.cli(*command)

    with Cloud(tmp_path) as cloud:
        with setting_up():
            rebuild_with_a_holder(cloud, tmp_path)
            until(lambda: cloud.hosts_are("covered"))
            carry_out(("plan", "hold"))
            cloud.spawn("handback", "handback", *(signed := cloud.signed_export()))
            until(lambda: cloud.read(0, "handback")["watch_left_s"])
            cloud.kill("handback")
            restart_the_store(cloud, copy)
            cloud.advance()
            until(lambda: cloud.hosts_are("covered"))
            roll_call(cloud)
            restart_the_store(cloud, restore)
            until(lambda: cloud.read(0, "handback")["stop"])
        cloud.cli("handback", codes=[1])
        carry_out(
            *(each.split() for each in re.findall(r"`rollcall ([^`]*)`", cloud.log("cli").rpartition("has stopped")[2]))
        )
        assert not cloud.tables("a")["legacy"]
        until(lambda: not cloud.read(0, "handback")["unheld"])
        cloud.cli("roster", "confirm")  # The restore has put the list of hosts in doubt, which the comparison finds.
        roll_call(cloud)
        ended = json.loads(cloud.cli("handback", *signed, "--again", "--watch", 0, "--json"))
        assert (ended["in_incident"], ended["left"], cloud.tables("a")["legacy"]) == (False, {}, ["site-daemon"])
