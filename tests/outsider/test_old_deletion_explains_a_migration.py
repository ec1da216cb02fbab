"""A VM is deleted and made again, and then migrates. The script's log has only deletions and creations, so it
states no `journal_s`."""

import json

import pytest

from tests.outsider.cloud import until
from tests.outsider.scripted import LONG_GAP_S, verdict
from tests.outsider.small_cloud import SUBNET, VOLUME, guest, in_backup, provision, rebuilt, roll_call, setting_up

# Each run prints the next of the files that are queued, and then the last of them for good.
SCRIPT = 'for next in "$0".queue/*; do [ -e "$next" ] && mv "$next" "$0"; break; done; cat "$0"'


def play(cloud, host, *runs):
    (queue := cloud.folder / "queue").mkdir()
    for number, run in enumerate(runs):
        (queue / str(number)).write_text(json.dumps(run))
    queue = queue.rename(cloud.folder / f"{host}.json.queue")
    until(lambda: not any(queue.iterdir()))


@pytest.mark.parametrize("repeats", [False, True])
def test_the_volume_of_a_vm_in_the_air_is_not_given_out(tmp_path, repeats):
    web = guest("web", "a", "10.1.0.5", volume="v")
    machines = {"a": ("hypervisor", web), "st": ("storage", {"volumes": [VOLUME], "exports": []})}
    with rebuilt(tmp_path, machines, in_backup(web) | {"subnets": [SUBNET], "volumes": [VOLUME]}) as cloud:
        with setting_up():
            cloud.silence("a")
            config = tmp_path / "agents/a/agent.toml"
            config.write_text(
                config.read_text().replace('["cat", ', f"""["sh", "-c", '{SCRIPT}', """) + "poll_s = 0.5\n"
            )
            with cloud.editing("a") as tables:
                tables["journal_s"] = cloud.gap_s = LONG_GAP_S  # Only so that the agent need not watch that long first.
            cloud.start_agent("a")
            until(lambda: cloud.hosts_are("covered"))
            play(cloud, "a", web, web)

            made_again = [{"remove": web, "why": "deleted"}, {"add": web}]
            gone = {table: [] for table in web} | {"changes": made_again * repeats}
            play(cloud, "a", web | {"changes": made_again}, gone, gone)
            roll_call(cloud)
        assert (verdict(cloud, "vm", "web"), provision(cloud, volume="v")["outcome"]) == ("moving", "refused")
