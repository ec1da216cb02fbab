"""A large backup is still being read after the fleet is fenced. Nothing may be proven until it is whole."""

import base64
import shutil
import signal
import threading
import time
import uuid
from random import Random

import pytest

from tests.outsider.cloud import NO_ERA_YET, ORDER, Cloud, slow, until
from tests.outsider.estate import row, write_tables
from tests.outsider.small_cloud import request_id

SUBNETS = [row("subnets", "wide", "n", "10.1.0.0/24", "", ""), row("subnets", "reg", "m", "10.2.0.0/24", "", "sw")]
LAST_ROWS = [row("ips", "wide", "10.1.0.9", "p-old", "", "false"), row("ips", "reg", "10.2.0.9", "p-old", "", "false")]
FILLERS = 150_000
HIDDEN = "only-in-the-last-row"  # On a host that nothing else names.


def prepared(cloud):
    """Only the last rows of the backup's files say what must not be given out."""
    dice = Random(4)
    names = (base64.b64encode(dice.randbytes(150)).decode() for _ in range(FILLERS))
    vms = [row("vms", f"v{number}", "a", name, "p", 1, 1, "running") for number, name in enumerate(names)]
    vms.append(row("vms", HIDDEN, "unheard-of", "", "p", 1, 1, "running"))
    ips = [row("ips", "old", f"11.{n >> 16}.{n >> 8 & 255}.{n & 255}", f"p{n}", "", "false") for n in range(FILLERS)]
    cloud.start(*cloud.replicas)
    cloud.add_agents({"a": ("hypervisor", {}), "sw": ("switch", {"subnets": SUBNETS[1:]})})
    subnets = [*SUBNETS, row("subnets", "old", "o", "11.0.0.0/8", "", "")]
    write_tables(
        cloud.folder / "backup", {"hosts": cloud.hosts, "subnets": subnets, "vms": vms, "ips": ips + LAST_ROWS}
    )
    cloud.ready()
    until(lambda: cloud.hosts_are("connected"))


class Tempter:
    """Keeps asking every replica for what only the backup's last rows hold back."""

    def __init__(self, cloud):
        self.cloud, self.answers, self._stop = cloud, [], threading.Event()
        self._threads = [threading.Thread(target=self._ask, args=[number]) for number in cloud.replicas]
        self._threads += [threading.Thread(target=self._wish, args=[n, each]) for n, each in enumerate(LAST_ROWS)]

    def __enter__(self):
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self._stop.set()
        for thread in self._threads:
            thread.join()

    def _ask(self, replica):
        while not self._stop.wait(0.02):
            self.answers.append(self.cloud.get(replica, "read", kind="vm", id=HIDDEN)[1])
            self.answers.append(self.cloud.get(replica, "read", kind="ip", id="10.2.0.9", within="reg")[1])

    def _wish(self, replica, cells):
        era = NO_ERA_YET
        while not self._stop.wait(0.02):
            if (told := self.cloud.get(replica, "era"))[0] == 200:
                era = told[1]
            self.answers.append(provision(self.cloud, replica, cells["subnet"], cells["ip"], f"{era}-{uuid.uuid4()}"))

    def judge(self):
        wrong = [each for each in self.answers if each.get("state") == "absent" or each.get("outcome") == "created"]
        assert not wrong
        assert any(each.get("state") for each in self.answers) and any(each.get("outcome") for each in self.answers)
        print(f"{len(self.answers)} calls")


def provision(cloud, replica, subnet, ip, request):
    wish = {
        "request": request,
        "vm": str(uuid.uuid4()),
        "vcpus": 1,
        "ram_mb": 1,
        "subnet": subnet,
        "ip": ip,
    }
    return cloud.post(replica, "provision", **wish)[1]


def pause_at_the_order(cloud, leader):
    """The command runs only between two looks, so a slow look cannot let it finish its reading."""

    def is_ordered():
        cloud.signal("rebuild", signal.SIGSTOP)
        if not (generation := cloud.get(leader, "status")[1].get("generation")):
            cloud.signal("rebuild", signal.SIGCONT)
        return generation

    until(is_ordered)


def break_off(cloud, _):
    cloud.kill("rebuild")


def with_the_leader_and_its_disk(cloud, leader):
    cloud.kill("rebuild")
    cloud.kill(leader)
    shutil.rmtree(cloud.site / f"replica-{leader}/data")
    cloud.start(leader)


def with_every_replica_and_agent(cloud, _):
    for name in ("rebuild", *cloud.replicas, "a", "sw"):
        cloud.kill(name)
    cloud.start(*cloud.replicas)
    for host in ("a", "sw"):
        cloud.start_agent(host)


def every_api_process_while_it_waits(cloud, _):
    cloud.kill_parts("rollcall-api")


def a_bad_last_row(cloud, _):
    cloud.signal("rebuild", signal.SIGCONT)
    cloud.finish("rebuild", codes=[2])


FAULTS = [break_off, with_the_leader_and_its_disk, with_every_replica_and_agent, every_api_process_while_it_waits]


@slow
@pytest.mark.parametrize("fault", [*FAULTS, a_bad_last_row])
def test_nothing_is_proven_until_the_backup_is_whole_whatever_fails_meanwhile(tmp_path, fault):
    with Cloud(tmp_path) as cloud:
        prepared(cloud)
        sound, leader = (vms := tmp_path / "backup/vms.csv").read_bytes(), cloud.leader()
        if fault is a_bad_last_row:
            vms.write_bytes(sound + b"last,a,,p,many,1,running\r\n")
        with Tempter(cloud) as tempter:
            cloud.spawn("rebuild", "rebuild", *ORDER)
            pause_at_the_order(cloud, leader)
            assert "Read the backup" not in cloud.log("rebuild"), "the order was not early"
            fault(cloud, leader)
            cloud.ready()
            time.sleep(4)
            assert {scope["state"] for scope in cloud.read(0, "scopes")} <= {"blocked"}
            for decision in ("release --all", "seal --all", "roster confirm"):
                cloud.cli(*decision.split(), codes=(1 if "seal" in decision else 0, 3))
            assert provision(cloud, 0, "reg", "10.2.0.10", request_id(cloud)).get("outcome") == "refused"
            assert not cloud.acts()
            vms.write_bytes(sound) if fault is a_bad_last_row else None
            if "rebuild" in cloud.running:
                cloud.signal("rebuild", signal.SIGCONT)
            else:
                cloud.spawn("rebuild", "rebuild", *ORDER)
            cloud.finish("rebuild")
            assert provision(cloud, 1, "reg", "10.2.0.10", request_id(cloud))["outcome"] == "created"
            assert provision(cloud, 1, "wide", "10.1.0.10", request_id(cloud))["outcome"] == "refused", (
                "a silent host could hold it"
            )
        tempter.judge()
        assert {cells["ip"] for act in cloud.acts() for cells in act["rows"]["ips"]} == {"10.2.0.10"}
        for number in cloud.replicas:
            assert cloud.read(number, "list", kind="vm", limit=1)["total"] == FILLERS + 2
        assert not cloud.tracebacks()
