"""A real dump of 2025.1 with OVN, and the export of that cloud after further use. hv3 was added in between."""

import gzip

import pytest

from rollcall.backup.openstack import convert
from rollcall.backup.openstack.schema import DECOYS_HOST
from rollcall.database.mysql.sql import literal
from rollcall.model.errors import Refused
from tests.openstack.samples import DATA, Export, section
from tests.openstack.test_routers import with_row
from tests.openstack.test_understood import statements

TEXT = gzip.decompress((DATA / "2025.1-ovn.sql.gz").read_bytes()).decode()
CONTROLLER = {"host": "controller", "kind": "switch", "source": "agent:controller", "report_format": "2"}


@pytest.fixture
def cloud(tmp_path):
    export = Export("ovn", tmp_path / "export")
    export.add("hosts", **CONTROLLER, state="live", held="neutron-api", roles="neutron-server")
    return export


def refusal(repair, export, *isolated, text=TEXT):
    with pytest.raises(Refused) as error:
        repair(export, text, isolated=isolated)
    return error.value.code, list(error.value.evidence)


@pytest.mark.parametrize("host", ["controller", "hv1"])
def test_no_word_of_an_operators_gets_a_repair_while_neutrons_server_runs(cloud, repair, host):
    cloud.change("hosts", {"host": host}, unheld="neutron-api")
    assert refusal(repair, cloud, "@ovn", host) == ("neutron-not-held", [f"{host} runs neutron-api"])


@pytest.mark.parametrize("is_in_the_dump", [False, True])
def test_a_silent_controller_may_run_it(cloud, repair, is_in_the_dump):
    cloud.change("hosts", {"host": "controller"}, state="unknown")
    text = TEXT if is_in_the_dump else TEXT.replace("'mechanism_driver','controller'", "'mechanism_driver','hv1'")
    assert refusal(repair, cloud, "@ovn", text=text) == ("neutron-not-held", ["controller has not reported"])
    repair(cloud, text, isolated=["@ovn", "controller"])


def test_the_decoys_of_an_interrupted_hand_back_are_no_server(cloud, repair, tmp_path):
    text = TEXT.replace("'mechanism_driver','controller'", f"'mechanism_driver',{literal(DECOYS_HOST)}")
    assert text != TEXT and repair(cloud, text, isolated=["@ovn"])
    (dump := tmp_path / "decoys.sql").write_text(text)
    convert([dump], tmp_path / "backup")
    assert "decoys" not in (tmp_path / "backup/hosts.csv").read_text()


def test_so_may_one_with_no_agent_but_not_one_that_is_retired(cloud, repair):
    cloud.change("hosts", {"host": "controller"}, state="absent")
    repair(cloud, TEXT, isolated=["@ovn"])
    cloud.remove("hosts", host="controller")
    assert refusal(repair, cloud, "@ovn") == ("neutron-not-held", ["controller has no agent"])


@pytest.mark.parametrize(
    "unread", ["ports and networks are disabled", "routes", "floating IPs", "DNS servers", "which subnets have DHCP"]
)
def test_neutron_must_stay_stopped_for_all_that_no_agent_reads_in_ovn(cloud, repair, tmp_path, unread):
    """Since the dump a port was disabled, a router got a route, a floating IP moved and a DNS server changed."""
    code, reasons = refusal(repair, cloud, "@unrestored")
    assert code == "ovn-not-compared" and unread in " ".join(reasons) and not (tmp_path / "out").exists()
    _, report = repair(cloud, TEXT, isolated=["@ovn"])
    assert unread in "".join(section(report, "Keep neutron's servers stopped"))
    assert "neutron's agent" not in report  # There is none.


def test_a_volume_that_lost_its_flag_since_is_kept(cloud, repair):
    script, _ = repair(cloud, TEXT, isolated=["@ovn"])
    assert statements(script, "5b42b9a2-acdd-4450-991a-63e762f7fd19", "SET `delete_on_termination` = 0")


@pytest.mark.parametrize("node", ["", "99999999-2222-4333-8444-555555555555"])
def test_a_newer_hypervisor_is_recorded_so_that_its_nova_compute_can_start(cloud, repair, node):
    cloud.change("hosts", {"host": "hv3"}, compute_id=node)
    script, report = repair(cloud, TEXT, isolated=["@ovn"])
    assert statements(script, "INTO `nova`.`services`", "'hv3'", "68") and statements(
        script, "`host_mappings`", "'hv3'"
    )
    assert bool(statements(script, "INTO `nova`.`compute_nodes`", f"'{node}', 'hv3'")) == bool(node)
    assert "hv3" in "".join(section(report, "Hosts disabled"))


def test_a_recovered_volume_belongs_to_its_backends_cluster(cloud, repair):
    text = TEXT.replace("'disabled',0,NULL,NULL,", "'disabled',0,NULL,'all@ceph',")
    added = statements(repair(cloud, text, isolated=["@ovn"])[0], "INTO `cinder`.`volumes`")
    assert added and all("'all@ceph#ceph'" in each for each in added)


@pytest.mark.parametrize("is_dumped", [False, True])
def test_a_newer_snapshot_is_recorded_so_that_its_volume_cannot_be_deleted(cloud, repair, is_dumped):
    volume, snapshot = "5b42b9a2-acdd-4450-991a-63e762f7fd19", "7602c6a3-1ecb-461b-95aa-27e7a0c63db8"
    cloud.change("volumes", {"volume": volume}, snapshots=f"{snapshot},{1 << 30}")
    head, cinder = TEXT.split("USE `cinder`;")
    cinder = with_row(cinder, "snapshots", f"NULL,NULL,NULL,0,'{snapshot}','{volume}'{',NULL' * 16}")
    script, _ = repair(cloud, f"{head}USE `cinder`;{cinder}" if is_dumped else TEXT, isolated=["@ovn"])
    assert bool(statements(script, "INTO `cinder`.`snapshots`", f"'{snapshot}', '{volume}', 1,")) != is_dumped
