"""Which releases are repaired. The samples of 2026.2 are of the usual scene, under Open vSwitch."""

import gzip

import pytest

from rollcall.agent.machines.hypervisor.domain import parse
from rollcall.backup.openstack import convert
from rollcall.model.errors import BadInput
from tests.openstack.samples import DATA, Export, dump_text, locked, section
from tests.openstack.test_differences import ipv4
from tests.openstack.test_routers import with_row
from tests.openstack.test_understood import groups_of, port_of, statements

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


def test_if_every_host_has_forgotten_one_no_port_gains_or_loses_a_peer(newest, repair):
    """Those lists are the same if an owner has shut one of the two out."""
    steady, mover = port_of(newest, "steady"), port_of(newest, "mover")
    for port in newest.rows("ports", host="hv2"):
        firewall = port["firewall"].replace(f"+{ipv4(newest, 'steady')['ip']}+", "+")
        newest.change("ports", {"port": port["port"]}, firewall=firewall)
    script, report = repair(newest, TEXT)
    assert locked(report) == {newest.vm("doomed"), newest.vm("dozer")}
    (default,) = (row.split("'")[3] for row in statements(script, "DELETE", "`securitygroupportbindings`", mover))
    left = {row.split("'")[1] for row in statements(script, "DELETE", "`securitygroupportbindings`", default)}
    assert left >= {mover, port_of(newest, "holder")} and not statements(script, "`securitygrouprules`", "/32")
    assert steady not in left


DESCRIBED = """<domain><metadata><instance xmlns="http://openstack.org/xmlns/libvirt/nova/1.1">
<flavor><extraSpecs><extraSpec name="hw:watchdog_action">reset</extraSpec></extraSpecs></flavor>
<image><properties><property name="hw_qemu_guest_agent">True</property></properties></image>
</instance></metadata><devices><channel/><watchdog/>{}</devices></domain>"""


@pytest.mark.parametrize("name", ["steady", "pioneer"], ids=["rebuilt", "newer"])
@pytest.mark.parametrize("device", ["", "<tpm/>"])
def test_a_vm_gets_the_extra_specs_and_properties_that_its_domain_names(newest, repair, name, device):
    """Only the lost record names a TPM's secret."""
    fields, vm = parse(DESCRIBED.format(device), "running").fields, newest.vm(name)
    shown = {key: fields[key] for key in ("features", "extra_specs", "image_properties")}
    newest.change("vms", {"vm": vm}, created="2100-01-01 00:00:00", **shown)
    script, report = repair(newest, TEXT)
    assert statements(script, vm, "`instance_extra`", '"hw:watchdog_action": "reset"')
    assert statements(script, vm, "'image_hw_qemu_guest_agent', 'True'")
    assert statements(script, vm, "`request_specs`", "hw_qemu_guest_agent")
    assert (vm in locked(report)) == bool(device)


def test_a_renumbered_members_old_address_gets_no_rule_of_its_own(newest, repair):
    """neutron's agent may go on listing it. Its next owner would be admitted for good."""
    old, new = ipv4(newest, "holder")["ip"], "198.51.100.7"
    newest.change("ips", {"ip": old}, ip=new)
    newest.add("ips", **newest.one("ips", ip=new) | {"ip": old, "state": "reserved", "source": "backup"})
    for port in newest.rows("ports"):
        firewall = port["firewall"].replace(f"+{old}+", f"+{new}+{old}+")
        newest.change("ports", {"port": port["port"]}, firewall=firewall)
    script, _ = repair(newest, TEXT)
    assert statements(script, "DELETE", "`ipallocations`", old) and not statements(script, "securitygrouprules", old)


def test_a_port_on_a_host_that_neutron_lacks_is_bound_like_the_others(newest, repair):
    """Without the type of its datapath, nova would change that of the whole bridge when it next plugs the port."""
    text = TEXT.replace("'N/A','hv2'", "'N/A','hv9'")
    (binding,) = statements(repair(newest, text)[0], "INTO `neutron`.`ml2_port_bindings`", port_of(newest, "mover"))
    assert text != TEXT and '"datapath_type": "netdev"' in binding


def test_what_no_machine_confirms_is_named(newest, repair):
    text = with_row(TEXT, "securitygroups", "'project','idle','idle',900,1")
    named = section(repair(newest, text)[1], "Kept as in the dump")
    assert sorted(named) == [f"  port {port_of(newest, 'doomed')}", "  the rules of security group idle"]


def test_a_stand_in_that_is_made_anew_rejoins_its_group(complete, repair):
    complete.isolate("@unrestored")
    port = complete.one("ports", port=port_of(complete, "pioneer"))
    complete.change("ports", {"port": port["port"]}, vif="vhostuser")
    script, report = repair(complete)
    (stand_in,) = (line.split()[1] for line in section(report, "Stand-in"))
    (group,) = groups_of(script, stand_in)
    row = f"'','{stand_in}','','{port['network']}','{port['mac']}',1,'DOWN','','rollcall_withheld',900,'immediate'"
    text = with_row(with_row(dump_text(), "ports", row), "securitygroupportbindings", f"'{stand_in}','{group}'")
    assert groups_of(repair(complete, text)[0], stand_in) == [group]
