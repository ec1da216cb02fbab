"""A few hosts on three real replicas, for tests of one rule of evidence each. `ROLLCALL_CONTROL=1` omits triggers."""

import contextlib
import os
import uuid

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import row

CONTROL = bool(os.environ.get("ROLLCALL_CONTROL"))
SUBNET = row("subnets", "s", "n", "10.1.0.0/24", "", "")
VOLUME = row("volumes", "v", "st", 1, "p", "false")


def guest(vm, host, ip, subnet="s", volume=""):
    return {
        "vms": [row("vms", vm, host, vm, "p", 1, 1, "running")],
        "ports": [row("ports", f"port-{vm}", host, vm, "n", "02:00:00:00:00:01")],
        "ips": [row("ips", subnet, ip, f"port-{vm}", host, "false")],
        "attachments": [row("attachments", volume, vm, host)] if volume else [],
    }


def in_backup(tables):
    return tables | {"ips": [cells | {"host": ""} for cells in tables["ips"]]}


@contextlib.contextmanager
def setting_up():
    """So that a failure here does not pass for the bug."""
    try:
        yield
    except AssertionError as error:
        raise RuntimeError("the set-up failed") from error


@contextlib.contextmanager
def rebuilt(folder, machines, backup, dark=(), racks=()):
    """The `dark` hosts are in the roster, and never report."""
    with Cloud(folder) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents(machines, racks=racks)
            for host in dark:
                cloud.kill(host)
            cloud.hosts = [cells for cells in cloud.hosts if cells["host"] not in dark]
            cloud.rebuild(backup)
            roll_call(cloud)
        yield cloud


def decide(cloud, act, **terms):
    return cloud.write(0, "decide", id=uuid.uuid4().hex, what={"act": act} | terms)


def roll_call(cloud):
    """Twice, since what the first shows to have left needs another."""
    for _ in range(2):
        index = until(lambda: decide(cloud, "rollcall").get("index"))
        until(lambda index=index: cloud.get(0, "status")[1].get("answered", 0) >= index)


def state(cloud, kind, id, within=""):
    return until(lambda: cloud.get(0, "read", kind=kind, id=id, within=within)[1].get("state"))


def request_id(cloud):
    """A release has no eras."""
    status, era = until(lambda: (answer := cloud.get(0, "era"))[0] in (200, 404) and answer)
    return f"{era}-{uuid.uuid4().hex}" if status == 200 else uuid.uuid4().hex


def same_request(cloud):
    """Returns the command of one provision, under the id that this cloud's first call has made."""
    if not hasattr(cloud, "same_id"):
        cloud.same_id = request_id(cloud)
    return "provision", "--subnet", "s", "--vcpus", 1, "--ram-mb", 1, "--request", cloud.same_id, "--json"


def provision(cloud, **terms):
    wish = {"request": request_id(cloud), "vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1, "subnet": "s"} | terms

    def outcome():
        status, answer = cloud.post(0, "provision", **wish)
        return answer if status in (200, 409, 410) else None

    return until(outcome)


def start_copy(cloud):
    """The agent in `agents/copy`, which has a silent host's credentials. Its report is in when this returns."""

    def has_reported():
        status = cloud.get(0, "status")[1]
        return status.get("hosts") and status["hosts"].get("silent", 0) < silent and not status.get("returning")

    silent = until(lambda: cloud.get(0, "status")[1].get("hosts", {}).get("silent"))
    cloud.start_agent("copy")
    until(has_reported)
