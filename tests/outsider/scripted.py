"""A small cloud whose machines can say why a row has left."""

import contextlib
import json
import re

from tests.outsider.cloud import Cloud
from tests.outsider.machine import emptied
from tests.outsider.small_cloud import roll_call, setting_up
from tests.outsider.test_departures import scanned, start_gateway

LONG_GAP_S = 3600  # For a VM that is in the air until its test ends.
# It prints the machine, and then drops its list of changes.
SCRIPT = 'now=$(cat "$0"); case "$now" in *changes*) mv "$0.next" "$0";; esac; printf %s "$now"; echo >> "$0.scans"'


@contextlib.contextmanager
def rebuilt(folder, machines, backup, behind_gateway=(), gap_s=0):
    """The hosts `behind_gateway` reach the store only through the process "gw"."""
    with Cloud(folder, gap_s=gap_s) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents(machines)
            address = f"127.0.0.1:{cloud.port + 7}"
            if behind_gateway:
                cloud.cli("enroll", "gateway", "gw", "--listen", address, "--out", "gw")
                start_gateway(cloud)
            for host in machines:
                cloud.kill(host)
                config = folder / f"agents/{host}/agent.toml"
                text = config.read_text().replace('["cat", ', f"""["sh", "-c", '{SCRIPT}', """)
                if host in behind_gateway:
                    text = re.sub(r"gateways = \[[^]]*]", f'gateways = ["{address}"]', text)
                config.write_text(text + "poll_s = 0.5\n")
                (folder / f"{host}.json.scans").touch()
                cloud.start_agent(host)
            cloud.rebuild(backup)
            roll_call(cloud)
        yield cloud


def change(cloud, host, tables, *changes):
    """The machine now has `tables`, and its agent has seen them. It lists the `changes` in one run only."""
    (cloud.folder / f"{host}.json.next").write_text(json.dumps(emptied(cloud.tables(host)) | tables))
    with cloud.editing(host) as now:
        now.clear()
        now.update(tables | ({"changes": list(changes)} if changes else {}))
    scanned(cloud, host)


def verdict(cloud, kind, id, within=""):
    answer = cloud.read(0, "read", kind=kind, id=id, within=within)
    return answer["reason"] or answer["state"]


def is_unknown(cloud, kind, id, within=""):
    """As what its last host holds is, or what may have left a host whose agent has just started."""
    return verdict(cloud, kind, id, within) in ("moving", "unconfirmed")
