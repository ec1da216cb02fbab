"""See journal/bugs/standby-loses-only-records.md."""

import contextlib
import uuid

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import write_tables
from tests.outsider.small_cloud import SUBNET, guest, in_backup, provision, rebuilt, roll_call, setting_up, state

IP = "10.1.0.5"
WEB, OTHER = guest("web", "a", IP), guest("other", "a", "10.2.0.5", subnet="t")
OTHER["ports"][0]["mac"] = "02:00:00:00:00:02"
SECOND = SUBNET | {"subnet": "t", "cidr": "10.2.0.0/24"}
BOTH = {table: WEB[table] + OTHER[table] for table in WEB}
WHOLE = in_backup(BOTH) | {"subnets": [SUBNET, SECOND]}
POORER = WHOLE | {"ips": in_backup(OTHER)["ips"]}


def night(cloud, tables):
    """Whether the standby takes it."""
    write_tables(folder := cloud.folder / uuid.uuid4().hex, {"hosts": cloud.hosts} | tables)
    return "shrunken-backup" not in cloud.cli("standby", "--backup", folder, "--json", codes=(0, 3))


@contextlib.contextmanager
def standing_by(folder, reported, backup):
    with Cloud(folder) as cloud, setting_up():
        cloud.start(*cloud.replicas)
        cloud.add_agents({"a": ("hypervisor", reported)})
        cloud.ready()
        assert night(cloud, backup)
        until(lambda: state(cloud, "vm", "web") == "live")
        yield cloud


@pytest.mark.parametrize("good_nights", [1, 0])
def test_the_first_backup_after_a_hand_back_costs_no_running_vm_its_address(tmp_path, good_nights):
    with rebuilt(tmp_path, {"a": ("hypervisor", BOTH | {"ips": []})}, WHOLE) as cloud, setting_up():
        cloud.cli("handback", "--backup", "backup", "--watch", 0)
        assert all(night(cloud, WHOLE) for _ in range(good_nights))
        night(cloud, POORER)
        cloud.cli("rebuild", "--roster", "roster/hosts.csv")
        roll_call(cloud)
        answer = provision(cloud, ip=IP)
    assert answer["outcome"] == "refused"


@pytest.mark.parametrize("lost", ["the subnet", "its addresses too"])
def test_a_subnet_in_which_an_agent_reports_an_address_stays(tmp_path, lost):
    with standing_by(tmp_path, BOTH, WHOLE) as cloud:
        is_taken = night(cloud, (WHOLE if lost == "the subnet" else POORER) | {"subnets": [SECOND]})
    assert not is_taken


@pytest.mark.parametrize("stored_as", ["data", "moved"])
def test_an_attached_volume_stays(tmp_path, stored_as):
    spare, data = {"volume": "spare"}, {"volume": "data", "project": "p", "backend_id": stored_as}
    used = {"attachments": [{"volume": stored_as, "vm": "web", "host": "a"}]}
    with standing_by(tmp_path, BOTH | used, WHOLE | {"volumes": [spare, data]}) as cloud:
        is_taken = night(cloud, WHOLE | {"volumes": [spare]})
    assert not is_taken


@pytest.mark.parametrize("was_seen", [False, True])
def test_an_address_that_its_host_no_longer_sees_stays(tmp_path, was_seen):
    with standing_by(tmp_path, BOTH if was_seen else BOTH | {"ips": OTHER["ips"]}, WHOLE) as cloud:
        with cloud.editing("a") as tables:
            tables["ips"], tables["vms"][0]["power"] = OTHER["ips"], "stopped"
        roll_call(cloud)
        assert night(cloud, WHOLE)
        is_taken = night(cloud, POORER)
    assert not is_taken
