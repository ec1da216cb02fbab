"""A store of 0.5.0 has handed its cloud back. Only one replica has taken a snapshot since, and all are upgraded."""

import contextlib
import shutil
import threading
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from random import Random

import pytest

from tests.outsider import released
from tests.outsider.cloud import ask, until
from tests.outsider.estate import write_tables
from tests.outsider.small_cloud import SUBNET, guest, in_backup, setting_up
from tests.outsider.test_upgrade import padded, snapshots, stop

GUEST = guest("g", "a", "10.1.0.5")
CALLERS = 16  # The leader takes one decision at a time, so with these it always has a ruling on its way.


def stand_by_after_an_incident(cloud):
    backup = {"subnets": [SUBNET]} | in_backup(GUEST)
    cloud.start(*cloud.replicas)
    cloud.add_agents({"a": ("hypervisor", GUEST)})
    cloud.rebuild(backup)
    cloud.cli("handback", "--backup", "backup", "--watch", 0)
    blocked = [cloud.site / f"replica-{number}/data/scratch" for number in (1, 2)]
    for path in blocked:  # Or else they would write their snapshots a few seconds after the first.
        path.touch()
    vms = GUEST["vms"] + padded(Random(1), "pad", "a")
    write_tables(cloud.folder / "night", backup | {"hosts": cloud.hosts, "vms": vms})
    cloud.cli("standby", "--backup", "night", "--trust-backup")
    until(lambda: snapshots(cloud, 0))
    stop(cloud)
    for path in blocked:
        path.unlink()


def revoke_until(cloud, ended, confirmed):
    with contextlib.closing(cloud.connect(1)) as connection:
        while not ended.is_set():
            serial = uuid.uuid4().hex
            decision = {"id": serial, "why": serial, "what": {"act": "revoke", "serials": [serial]}}
            if ask(connection, "/v1/decide", decision)[0] == 200:
                confirmed.append(serial)


def start_under_load(cloud):
    """Each confirmed decision that some replica does not have exactly once, with every replica's count."""
    ended, confirmed = threading.Event(), []
    cloud.start(*cloud.replicas)
    cloud.ready()
    with ThreadPoolExecutor(CALLERS) as pool:
        try:
            for _ in range(CALLERS):
                pool.submit(revoke_until, cloud, ended, confirmed)
            until(lambda: len(confirmed) > 2 * CALLERS)
            cloud.start_agent("a")
            until(lambda: cloud.hosts_are("reported", "covered"))
        finally:
            ended.set()
    audits = (cloud.read(number, "audit", kind="decision", limit=10_000) for number in cloud.replicas)
    counts = [Counter(record["why"] for record in audit) for audit in audits]
    stop(cloud)
    return {serial: times for serial in confirmed if (times := [each[serial] for each in counts]) != [1, 1, 1]}


@pytest.mark.parametrize(("upgraded", "tries"), [(False, 2), (True, 15)])
def test_every_replica_has_each_confirmed_decision_once(tmp_path, tmp_path_factory, upgraded, tries):
    """The agent's hello overtakes a ruling in about three starts of four, so each try begins with the same disks."""
    build = released.build(tmp_path_factory.mktemp("build")) if upgraded else None
    with released.Installed(tmp_path, build) as cloud:
        with setting_up():
            stand_by_after_an_incident(cloud)
        cloud.installed = None
        copy, memory = cloud.site.rename(tmp_path / "copy"), tmp_path / "agents/a/state/memory"
        remembered = memory.read_bytes()
        for _ in range(tries):
            shutil.rmtree(cloud.site, ignore_errors=True)
            shutil.copytree(copy, cloud.site, ignore=shutil.ignore_patterns("*.sock"))
            memory.write_bytes(remembered)
            with setting_up():
                uneven = start_under_load(cloud)
            assert uneven == {}
