"""The example map, judged by Nautobot itself. `make test-nautobot` runs it."""

import json
import os
import shlex
import subprocess
from pathlib import Path

import pytest

from tests.maps import servers
from tests.nautobot import rig
from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import row

pytestmark = pytest.mark.skipif("NAUTOBOT_VENV" not in os.environ, reason="run `make test-nautobot`")


def day(server, name):
    lines = rig.run(server, "python", Path(__file__).with_name("days.py"), name).splitlines()
    return sorted(map(json.loads, lines))


def machines(vms):
    found = {host: {"vms": [], "ports": [], "ips": []} for host in ("hv1", "hv2", "hv3")}
    for vm, host, *about, status, mac, ip in vms:
        tables, port = found[host], f"{vm}-{mac.replace(':', '')}"
        tables["vms"].append(row("vms", vm, host, *about, "running" if status == "Active" else "stopped", made_up="vm"))
        tables["ports"].append(row("ports", port, host, vm, "front", mac, made_up="port vm"))
        tables["ips"].append(row("ips", "front-v4", ip, port, host, "false", made_up="port subnet"))
    return {host: ("hypervisor", tables) for host, tables in found.items()}


@pytest.mark.timeout(3600)
def test_its_allocator_gives_out_nothing_that_is_in_use(tmp_path):
    judge = tmp_path / "judge"
    judge.write_text(f"#!/bin/sh\nexec {shlex.join(map(str, [rig.program('python'), rig.EXAMPLE / 'judge.py']))}\n")
    judge.chmod(0o755)
    with (
        rig.settings(tmp_path),
        servers.server("postgresql", tmp_path) as lost,
        servers.server("postgresql", tmp_path) as new,
        Cloud(tmp_path) as cloud,
    ):
        lost.must(rig.migrated(tmp_path))
        day(lost, "first")
        earlier, vms = lost.dump(tmp_path / "earlier.dump", "-Fc"), day(lost, "second")
        given = "--map", rig.EXAMPLE / "map.sql", "--dump", lost.dump(tmp_path / "nightly.sql")
        cloud.start(*cloud.replicas)
        cloud.add_agents(machines(vms))
        cloud.ready()
        cloud.cli("standby", *given, "--roster", "roster/hosts.csv")
        until(lambda: cloud.hosts_are("covered"))
        ready = json.loads(
            cloud.cli("readiness", *given, "--earlier", earlier, "--judge", judge, "--json", codes=(0, 1))
        )
        assert ready["trial"]["verified"], ready["trial"]

        cloud.silence("hv3")
        vms = day(lost, "lost")
        for host, (_, tables) in machines(vms).items():
            with cloud.editing(host) as old:
                old.update(tables)
        cloud.cli("rebuild", *given, "--roster", "roster/hosts.csv")
        cloud.cli("subnet", "add", "fresh", "--network", "front", "--cidr", "198.51.100.0/28")
        cloud.cli("export", *given, "--verify", "--out", "repair")
        new.must(tmp_path / "nightly.sql")
        new.must(tmp_path / "repair/verified.sql")
        cloud.cli("handback", "--repair", "repair", "--watch", 0, *new.options)

        locked = [[*vm[:6], "Failed", *vm[7:]] for vm in vms if vm[1] == "hv3" and vm[2] != "shop 21"]
        assert day(new, "none") == sorted([vm for vm in vms if vm[1] != "hv3"] + locked)
        said = subprocess.run([judge], env=os.environ | new.environment, check=True, capture_output=True).stdout
        offered = {json.loads(line)["ip"] for line in said.splitlines()}
        assert len(offered) == 14 and offered.isdisjoint(vm[-1] for vm in vms)
