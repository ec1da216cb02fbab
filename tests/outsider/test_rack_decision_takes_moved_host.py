"""See journal/bugs/rack-decision-takes-moved-host.md."""

import contextlib
import shlex

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import row, write_tables
from tests.outsider.small_cloud import CONTROL, guest, provision, roll_call, setting_up, state

SUBNET = row("subnets", "s", "n", "10.1.0.0/24", "r2", "")


@contextlib.contextmanager
def moved_out_of_r1(folder, witness):
    """`moved` runs in r2 and is silent. The store has that from the `witness`. All that stands in r1 is off.

    Only the backup, or the setting that a bundle copies from it, still has `moved` in r1."""
    links = [{"host": "sw2", "peer": peer} for peer in ("b", "moved")]
    machines = {"a": ("hypervisor", {}), "b": ("hypervisor", {"subnets": [SUBNET]})}
    machines |= {"sw1": ("switch", {"links": [{"host": "sw1", "peer": "a"}]}), "sw2": ("switch", {"links": links})}
    machines |= {"moved": ("hypervisor", guest("web", "moved", "10.1.0.5") if witness == "roster" else {})}
    with Cloud(folder) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents(machines, racks={"b": "r2", "sw2": "r2", "moved": "r2" if CONTROL else "r1"})
            write_tables(folder / "backup", {"hosts": cloud.hosts, "subnets": [SUBNET]})
            true = [cells | {"rack": "r2"} if cells["host"] == "moved" else cells for cells in cloud.hosts]
            write_tables(folder / "true", {"hosts": true})
            cloud.ready()
            until(lambda: cloud.hosts_are("connected"))
            if witness == "cable":
                silence(cloud, "moved")
            cloud.cli("rebuild", "--backup", "backup")
            if witness == "roster":
                cloud.cli("roster", "confirm", "true/hosts.csv")
                roll_call(cloud)
                silence(cloud, "moved")
            with cloud.editing("moved") as tables:
                for table, rows in guest("new", "moved", "10.1.0.6").items():
                    tables.setdefault(table, []).extend(rows)
            silence(cloud, "a", "sw1")
            roll_call(cloud)
            assert provision(cloud, ip="10.1.0.6")["problem"]["code"] == "subnet-blocked"
        yield cloud


def silence(cloud, *hosts):
    for host in hosts:
        cloud.kill(host)
    until(lambda: {each["status"] for each in cloud.read(0, "hosts") if each["host"] in hosts} == {"silent"})


def as_the_queue_prints(cloud, verb):
    """What it offers for the hosts of r1, which is true of all that stands there."""
    with setting_up():
        (item,) = (item for item in cloud.read(0, "queue") if item["id"] == "silent:r1")
        (words,) = (words for words in map(shlex.split, item["commands"]) if words[1] == verb)
        print(item, cloud.cli(*words[1:]))
        roll_call(cloud)


@pytest.mark.parametrize("witness", ["cable", "roster"])
def test_attesting_a_rack_does_not_excuse_a_host_that_is_known_to_stand_in_another(tmp_path, witness):
    with moved_out_of_r1(tmp_path, witness) as cloud:
        as_the_queue_prints(cloud, "attest")
        answer = provision(cloud, ip="10.1.0.6")
        assert answer["outcome"] == "refused", answer


def test_retiring_a_rack_does_not_write_off_a_host_that_is_known_to_stand_in_another(tmp_path):
    with moved_out_of_r1(tmp_path, "roster") as cloud:
        as_the_queue_prints(cloud, "retire")
        assert state(cloud, "vm", "web") == "unknown"
