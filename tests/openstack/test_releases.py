"""Which releases are repaired. The samples of 2026.2 are of the usual scene, under Open vSwitch."""

import gzip

import pytest

from rollcall.backup.openstack import convert
from rollcall.model.errors import BadInput
from tests.openstack.samples import DATA, Export, locked
from tests.openstack.test_differences import ipv4
from tests.openstack.test_routers import complaints
from tests.openstack.test_understood import groups_of, port_of

TEXT = gzip.decompress((DATA / "2026.2-ovs.sql.gz").read_bytes()).decode()


@pytest.fixture
def newest(tmp_path):
    return Export("2026.2", tmp_path / "export")


@pytest.mark.parametrize("nova", ["ffffffffffff", "2903cd72dc14"], ids=["unknown", "half upgraded"])
def test_a_schema_of_no_release_is_refused_and_the_conversion_says_so(newest, repair, tmp_path, nova):
    with pytest.raises(BadInput, match="unknown schema version") as error:
        repair(newest, TEXT.replace("ab450ba04102", nova))
    assert len(error.value.evidence) == 1  # Not one for each cell.
    assert "will write no repair" in convert([tmp_path / "dump.sql"], tmp_path / "backup").notes[-1]


@pytest.mark.parametrize("dump", sorted(DATA.glob("*.sql.gz")), ids=lambda path: path.name)
def test_it_says_nothing_of_a_known_one(dump, tmp_path):
    assert "no repair" not in "".join(convert([dump], tmp_path).notes)


def test_a_host_that_has_forgotten_a_member_holds_nothing_up(newest, repair):
    """neutron's agent on hv1 dropped the VM that had migrated away from its list of the default group."""
    assert f"{ipv4(newest, 'mover')['ip']}+" not in newest.one("ports", port=port_of(newest, "steady"))["firewall"]
    script, report = repair(newest, TEXT)
    assert report.startswith("Rollcall's repair of OpenStack 2026.2,") and locked(report) == {
        newest.vm("doomed"),
        newest.vm("dozer"),
    }
    assert groups_of(script, port_of(newest, "diskless")) == ["e126ddd5-fc5b-44a1-a190-09b41e8de7a9"]


def test_unless_no_host_lists_the_whole_group(newest, repair):
    gone = f"+{ipv4(newest, 'steady')['ip']}+"
    for port in newest.rows("ports", host="hv2"):
        newest.change("ports", {"port": port["port"]}, firewall=port["firewall"].replace(gone, "+"))
    assert "would pass more than now" in complaints(repair, newest, TEXT)
