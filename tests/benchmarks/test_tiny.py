"""Every benchmark runs to its end at a tiny size, and finds its answers right. No time is looked at.

Those in `LONG` play faults on a clock, or start OpenStack, and take minutes at any size: `make test-benchmarks`.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.formats.write import write_store
from tests.work.cloud import Cloud

ROOT = Path(__file__).parents[2]
SHARE = "--scale 0.005 --seed 1"
DRILL = "--scale 0.2 --seed 1 --script default:seconds=3"
# Each benchmark's commands. The last is its own, and any before it make its input.
QUICK = {
    "agents": ["agents --scale 0.005 --seed 1"],
    "awkward": [f"awkward {SHARE} --shapes template --sizes 1 --only status"],
    "bulk": [f"bulk {SHARE} --repeats 1 --only diff queue report csv sqlite"],
    "conflicts": [f"conflicts {SHARE} --repeats 1"],
    "drill_cpu": [f"drill_cpu {DRILL}"],
    "drill_scale": [f"drill_scale {DRILL}"],
    "index": [f"store_share {SHARE} --repeats 0 --keep TMP/share", "index TMP/share --snapshot"],
    "log": ["log 3 2"],
    "openstack_dump": ["openstack_dump --scale 0.002 --runs 1"],
    "peers": [f"peers {SHARE} --repeats 1 --only rollcall postgres"],
    "provision_cost": ["provision_cost --requests 50"],
    "replay": ["replay LOG"],
    "rules_thread": ["rules_thread --racks 16"],
    "soak": ["soak --minutes 0.1 --scale 0.005 --sample 2 --logs TMP/logs"],
    "spread": ["spread --mb 2"],
    "standby_year": ["standby_year --days 4 --scale 0.005 --logs TMP/logs"],
    "store_share": [f"store_share {SHARE} --repeats 1"],
    "storm": ["storm --scale 0.05 --seed 1 --rest 0 --export"],
}
LONG = {
    "costs": ["costs --seed 1 --scale 0.2"],
    "crowd": ["LAB crowd --scale 0.01 --seed 1 --setup 15 --at 5 --seconds 30"],
    "cut_off": ["LAB cut_off --faults follower --seed 1 --scale 0.01"],
    "everyday": ["everyday --gap 2 --seconds 4 --rate 2 --seed 1"],
    "first_touch": ["first_touch"],
    "gaps": ["gaps 10 100"],
    "large_hosts": ["large_hosts"],
    "namespaces": ["namespaces power --scale 0.01 --seed 1 --setup 15 --out TMP/out"],
    "mapped_repair": ["mapped_repair sqlite --scale 0.05", "mapped_repair sqlite --scale 0.05 --rehearsal"],
    "overload": ["overload reads --seconds 5 --logs TMP/logs"],
    "ovn_repair": ["ovn_repair 200 TMP/ovn"],
    "point_reads": ["point_reads 100"],
    "provision_rate": ["provision_rate --scale 0.2 --rates 10 --seconds 3"],
    "recovery": ["recovery --hypervisors 4 --dark 1 --watch 5 --api-workers 1 --seed 1"],
    "relay": ["LAB relay 8"],
    "repair": ["recovery --hypervisors 4 --seed 1 --no-repair --save TMP/inputs", "repair TMP/inputs"],
    "sources": [f"LAB sources {system} 20" for system in ("northbound", "southbound", "rbd", "exec")],
    "upgrade": ["upgrade --scale 0.01 --seed 1 --seconds 2 --provisions 5 --reads 50"],
}
long = pytest.mark.skipif(not os.environ.get("ROLLCALL_ALL_BENCHMARKS"), reason="`make test-benchmarks` runs it")


@pytest.mark.parametrize(
    "name", [*QUICK, *(pytest.param(name, marks=[long, pytest.mark.timeout(2400)]) for name in LONG)]
)
def test_it_runs(name, tmp_path):
    for line in (QUICK | LONG)[name]:
        if "LOG" in line:
            write_store(tmp_path / "data", Cloud("dark rack", 2).desk)
        words = line.replace("LOG", "TMP/data/log").replace("TMP", str(tmp_path)).split()
        lab = [ROOT / "tests/real/lab/enter.sh"] if words[0] == "LAB" else []
        module, *arguments = words[len(lab) :]
        command = [*lab, sys.executable, "-m", f"benchmarks.{module}", *arguments]
        done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
        assert done.returncode == 0 and "Traceback" not in done.stderr, done.stdout[-3000:] + done.stderr[-3000:]


def test_none_is_left_out():
    programs = [*(ROOT / "benchmarks").glob("*.py"), *(ROOT / "benchmarks").glob("*/__main__.py")]
    runnable = [path for path in programs if re.search('__name__ == "__main__"', path.read_text())]
    assert {path.parent.name if path.stem == "__main__" else path.stem for path in runnable} == {*QUICK, *LONG}
