"""OpenStack's own dump against what runs."""

from rollcall.backup.openstack import convert
from tests.handback.test_compare import OLD, SITE, findings, running
from tests.ledger.desk import rows, vm
from tests.openstack.samples import DUMP, read_table
from tests.sim.truth import merged


def test_a_dhcp_port_that_the_dump_has_is_no_finding(tmp_path):
    convert([DUMP], out := tmp_path / "out")
    tables = {path.stem: read_table(out, path.stem) for path in out.glob("*.csv")}
    of_vms = {row["port"] for row in tables["ports"] if row["vm"]}
    (port,) = {row["port"] for row in tables["ips"]} - of_vms - {""}
    desk = running({}, rows(ports=[{"port": port, "host": "a", "owner": "dhcp"}]))
    assert findings(desk, rows(**tables)).get(f"port {port}") != "created"
    assert findings(desk, SITE) == {f"port {port}": "created"}


def test_a_vms_port_needs_more_than_its_address():
    without = {table: own for table, own in OLD.items() if table != "ports"}
    assert findings(running(OLD, OLD), SITE, without) == {"port old-port": "created"}


def test_one_id_of_a_volume_will_do():
    volume = rows(volumes=[{"volume": "data", "host": "a"}])
    listed = merged(vm("web", "a", volume="data"), volume)
    alias = rows(attachments=[{"volume": "image", "vm": "web", "host": "a", "alias_of": "data"}])
    desk = running(listed, merged(listed, alias))
    assert findings(desk, SITE, listed) == {}
    assert findings(desk, SITE, vm("web", "a"), volume) == {"attachment web": "created"}


def test_a_shared_address_may_stay_on_the_unbound_port_that_the_store_has_on_record():
    def shared(port, **more):
        address = {"subnet": "s", "ip": "10.0.0.3", "port": port, "shared": "true", **more}
        return merged(vm("web", "a"), vm("other", "a"), rows(ips=[address]))

    def found(on_record, reloaded):
        return findings(running(shared(on_record), shared("web-port", host="a")), SITE, shared(reloaded))

    assert found("vip", "vip") == {}
    assert found("vip", "invented") == {"ip 10.0.0.3": "unknown"}
    assert found("other-port", "other-port") == {"ip 10.0.0.3": "changed"}


def test_a_dhcp_port_may_be_newer_than_the_stores_backup():
    address = {"subnet": "s", "ip": "10.0.0.2", "port": "dhcp"}
    desk = running({}, rows(ports=[{"port": "dhcp", "host": "a", "owner": "dhcp"}], ips=[address | {"host": "a"}]))
    assert findings(desk, SITE, rows(ips=[address])) == {}


def test_a_shared_addresses_unbound_port_may_be_newer_than_the_stores_backup():
    def shared(port, **more):
        return merged(
            OLD, vm("web", "a"), rows(ips=[{"subnet": "s", "ip": "10.0.0.3", "port": port, "shared": "true", **more}])
        )

    for backup in ({}, vm("deleted", "a", ip="10.0.0.3")):
        desk = running(backup, shared("web-port", host="a"))
        assert findings(desk, SITE, shared("vip")) == {}
        assert findings(desk, SITE, shared("old-port")) == {"ip 10.0.0.3": "changed"}
