"""A release's real processes, killed in mid-request, and all the files that they and the commands left.

Run `python -m tests.formats.killed` once for each release, with its code. It keeps no key or certificate.
"""

import json
import re
import shutil
import tempfile
import threading
from pathlib import Path

from rollcall import __version__
from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import random_id, row
from tests.outsider.small_cloud import VOLUME, guest, in_backup, roll_call

FIRST_PORT = 7400
SUBNET = row("subnets", "s", "n", "10.1.0.0/24", "", "sw")
WEB, GONE = guest("web", "a", "10.1.0.5", volume="v"), guest("gone", "b", "10.1.0.6")
MADE, REFUSED, OPEN = (
    {"request": name, "vm": random_id(name), "vcpus": 1, "ram_mb": 1, "subnet": "s", "ip": ip, "host": host}
    for name, ip, host in (("made", "10.1.0.7", "a"), ("refused", "10.1.0.5", "a"), ("open", "10.1.0.8", "b"))
)
DECISION = {"id": "once", "what": {"act": "addsubnet", "subnet": "new", "network": "m", "cidr": "10.2.0.0/24"}}
_STATUS = "store", "generation", "backup", "rows", "provisioning"
_CLAIM = "source", "fields", "current", "role", "session", "sequence", "index", "ended_index", "ended_why"


def with_ports(text, old, new):
    return re.sub(r"(?<=127\.0\.0\.1:)[0-9]+", lambda port: str(int(port[0]) - old + new), text)


def in_era(wish, era):
    """Up to 0.6.0, the ids had none."""
    return wish | {"request": f"{era}-{wish['request']}"} if era else wish


def answers(cloud, replica, era):
    """With no agent running. The requests are repeats."""
    asked = [{"kind": "vm", "id": vm} for vm in ("web", "gone", "twin", MADE["vm"], OPEN["vm"])]
    asked += [{"kind": "ip", "id": f"10.1.0.{number}", "within": "s"} for number in range(5, 10)]
    asked += [{"kind": "volume", "id": "v"}, {"kind": "attachment", "id": "web", "within": "v"}]
    explained = [cloud.read(replica, "explain", **query) for query in asked]
    status = cloud.read(replica, "status")
    outcomes = [cloud.write(replica, "provision", **in_era(wish, era)) for wish in (MADE, REFUSED)]
    return {
        "status": {name: status[name] for name in _STATUS},
        "states": [(each["reading"]["id"], each["reading"]["state"], each["reading"]["host"]) for each in explained],
        "claims": [[{name: claim[name] for name in _CLAIM} for claim in each["claims"]] for each in explained],
        "outcomes": [(each["outcome"], each["ip"], (each["problem"] or {}).get("code")) for each in outcomes],
        "decided": cloud.write(replica, "decide", **DECISION)["summary"],
        "audit": [(each["index"], each["kind"], each["what"]) for each in cloud.read(replica, "audit")],
    } | ({"era": era} if era else {})


def _live(cloud):
    bindings = [row("ips", "s", ip, port, "sw", "false") for ip, port in (("10.1.0.5", "port-web"), ("10.1.0.9", "x"))]
    twins = {host: [row("vms", "twin", host, "", "p", 1, 1, "running")] for host in "ab"}
    machines = {"a": ("hypervisor", WEB | {"vms": WEB["vms"] + twins["a"]}), "b": ("hypervisor", {"vms": twins["b"]})}
    machines["sw"] = "switch", {"subnets": [SUBNET], "ips": bindings}
    machines["st"] = "storage", {"volumes": [VOLUME], "exports": [row("exports", "v", "st", "a")]}
    cloud.start(*cloud.replicas)
    cloud.add_agents(machines)
    cloud.rebuild({table: WEB[table] + rows for table, rows in in_backup(GONE).items()} | {"subnets": [SUBNET]})
    roll_call(cloud)
    wishes = [in_era(wish, cloud.read(0, "era")) for wish in (MADE, REFUSED)]
    assert [cloud.write(0, "provision", **wish)["outcome"] for wish in wishes] == ["created", "refused"]
    cloud.post(0, "decide", **DECISION)
    cloud.cli("plan", "leftovers", "--out", "applied.json")
    cloud.cli("approve", "applied.json", "--yes")
    cloud.cli("apply", "applied.json")
    cloud.cli("resolve", "vm", "twin", "--keep", "a", "--out", "drafted.json")
    cloud.cli("export", "--format", "csv", "--out", "export")


def _die(cloud, era):
    """One replica goes first, so its log is shorter. The rest go while `b` is creating a VM."""
    config = cloud.folder / "agents/b/agent.toml"
    cloud.kill("b")
    config.write_text(config.read_text().replace('"0"]', '"-10"]'))  # Each action now begins ten seconds late.
    cloud.start_agent("b")
    until(lambda: cloud.hosts_are("covered"))
    cloud.kill(2)
    cloud.ready(0, 1)
    threading.Thread(target=cloud.post, args=(0, "provision"), kwargs=in_era(OPEN, era)).start()
    until(lambda: b'"creates":[[' in (cloud.folder / "agents/b/state/memory").read_bytes())
    for name in list(cloud.running):
        cloud.kill(name)


def record(folder):
    with tempfile.TemporaryDirectory() as scratch, Cloud(Path(scratch)) as cloud:
        _live(cloud)
        _die(cloud, era := cloud.read(0, "era"))
        left_out = "credentials", "authority", "*.key", "*.sock", "*.lock", "*.acts", "*.out", "*.log", "scratch"
        for name in ("rollcall-site", "agents", "export"):
            shutil.copytree(cloud.folder / name, folder / name, ignore=shutil.ignore_patterns(*left_out))
        for name in ("applied.json", "drafted.json"):
            shutil.copy(cloud.folder / name, folder)
        for path in folder.rglob("*.toml"):  # As if it had run in the usual place.
            text = with_ports(path.read_text(), cloud.port, FIRST_PORT).replace(scratch, "/srv/rollcall")
            path.write_text(re.sub(r"act = \[[^]]*]", 'act = ["/srv/rollcall/act"]', text))
        cloud.start(*cloud.replicas)
        cloud.ready()
        (folder / "answers.json").write_text(json.dumps(answers(cloud, 0, era), indent=1) + "\n")


if __name__ == "__main__":
    record(Path(__file__).parent / __version__ / "killed")
