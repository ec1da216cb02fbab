"""What a repair does with each kind of doubt, on the example panel."""

import pytest

from examples.panel import story
from examples.panel.panel import Panel
from rollcall.maps import sequel
from rollcall.maps.cloud import Holder, Row
from rollcall.maps.identity import under_the_dumps_ids
from rollcall.maps.imagined import as_it_reads
from rollcall.maps.mapfile import read_map
from rollcall.maps.reading import restored
from rollcall.maps.rehearsal import rehearse
from rollcall.maps.repair import Site, repair
from rollcall.model.errors import Refused
from tests.maps import hosting

SUSPENDED = "23"


@pytest.fixture
def site(tmp_path):
    story.first_day(Panel(f"sqlite:///{(dump := tmp_path / 'db')}"))
    with restored(map := read_map(hosting.map_for("sqlite", tmp_path)), dump) as scratch:
        yield Site.of(map, dump, scratch)


def evidence_with(site, vm, state, of_addresses, reason=""):
    evidence = as_it_reads(site.dump)
    for table in ("vms", "ports"):  # A server's card has its id.
        evidence.rows[table][vm].update(state=state, reason=reason)
    for key, (holder,) in evidence.ips.items():
        evidence.ips[key] = (Holder(holder.port, state=of_addresses),) if holder.port == vm else (holder,)
    return evidence


def test_a_stopped_vm_with_no_domain_is_left_as_it_is(site):
    done = repair(site, evidence_with(site, SUSPENDED, "reserved", "reserved"))
    assert done.repaired == site.dump and not done.locks("vms")


def test_one_that_is_behind_for_a_dark_host_is_never_called_gone(site):
    """Its lock hides that it was stopped, so the next store finds it absent."""
    first = repair(site, evidence_with(site, SUSPENDED, "unknown", "unknown", "unconfirmed"))
    later = Site.of(site.map, None, site.scratch)
    evidence = evidence_with(later, SUSPENDED, "absent", "reserved")
    assert not sequel.gone(evidence, later.dump, first.holds) and not sequel.gone(evidence, later.dump, sequel.Holds())
    assert repair(later, evidence, first.holds).repaired.rows["vms"] == site.dump.rows["vms"]


def test_one_that_ran_before_its_lock_is_gone_although_the_store_keeps_it(site):
    """Its lock hides that it ran, so the next store takes it for a VM that may be stopped."""
    first = repair(site, evidence_with(site, "5", "unknown", "unknown", "unconfirmed"))
    later = Site.of(site.map, None, site.scratch)
    evidence = sequel.knowing_the_stopped(evidence_with(later, "5", "reserved", "reserved"), later.dump, first.holds)
    assert sequel.gone(evidence, later.dump, first.holds) == {"5"}
    assert "5" in repair(later, evidence_with(later, "5", "reserved", "reserved"), first.holds).locks("vms")


def test_a_lock_of_the_applications_own_is_not_lifted(site):
    with site.scratch.connect() as session:
        session.execute("UPDATE servers SET state = 'held' WHERE id = 5")
    first = repair(held := Site.of(site.map, None, site.scratch), evidence_with(held, "5", "unknown", "unknown"))
    later = Site.of(site.map, None, site.scratch)
    assert (
        repair(later, evidence_with(later, "5", "live", "live"), first.holds).repaired.rows["vms"]["5"]["locked"]
        == "true"
    )


def test_an_address_in_use_on_no_known_network_is_withheld_wherever_it_fits(site):
    evidence = as_it_reads(site.dump)
    evidence.ips["*", "10.1.0.60"] = (Holder("", state="live"),)
    evidence.in_use.add(("3", "10.2.0.20"))
    done = repair(site, under_the_dumps_ids(evidence, site.dump))
    assert site.dump.pool.keys() - done.repaired.pool.keys() == {("1", "10.1.0.60"), ("3", "10.2.0.20")}


def test_a_vm_that_the_stores_backup_lacked_is_found_in_a_newer_dump_by_its_uuid(site):
    evidence, uuid = as_it_reads(site.dump), story.uuid_of(5)
    evidence.rows["vms"][uuid] = Row(evidence.rows["vms"].pop("5"), vm=uuid, uuid="", made_up="vm", host="hv3")
    evidence.rows["ports"]["new"] = Row(evidence.rows["ports"].pop("5"), port="new", vm=uuid, made_up="port vm")
    done = repair(site, under_the_dumps_ids(evidence, site.dump))
    assert done.repaired.rows["vms"] == site.dump.rows["vms"] | {"5": site.dump.rows["vms"]["5"].but(host="hv3")}
    assert done.repaired.rows["ports"] == site.dump.rows["ports"]


def test_an_earlier_dump_with_the_same_vms_proves_nothing(site, tmp_path):
    passed = rehearse(site.map, tmp_path / "db", None, tmp_path / "db", None)
    assert any("--earlier" in line for line in passed.unproven)


def test_a_vm_that_was_deleted_before_the_dump_is_not_added_for_a_dark_host(site):
    """The store cannot prove it gone, and its deleted row still has its UUID."""
    evidence = evidence_with(site, "6", "unknown", "unknown", "unconfirmed")
    addresses = {key for key, (holder,) in site.dump.ips.items() if holder.port == "6"}
    Panel(site.scratch.environment["ROLLCALL_DATABASE_URL"]).delete(6)
    done = repair(later := Site.of(site.map, None, site.scratch), evidence)
    assert done.repaired.rows["vms"] == later.dump.rows["vms"] and "VM 6 " in done.plan.left_out[0]
    assert addresses and addresses <= done.repaired.ips.keys() and done.locks("volumes").keys() == {"3"}


def test_a_step_must_not_free_what_the_application_withholds(site, tmp_path):
    with site.scratch.connect() as session:
        session.execute("UPDATE subnets SET closed = true WHERE NOT pooled")
    edit = "SET closed = false WHERE id IN (SELECT subnet FROM rc_released)", "SET closed = false"
    careless = Site.of(read_map(hosting.map_for("sqlite", tmp_path, *edit)), None, site.scratch)
    with pytest.raises(Refused, match="read withheld"):
        repair(careless, as_it_reads(careless.dump))


def test_a_rehearsal_finds_a_map_that_cannot_add_a_deleted_rows_domain(site, tmp_path):
    map = read_map(
        hosting.map_for("sqlite", tmp_path, "WHERE deleted_at IS NOT NULL AND uuid IN", "WHERE false AND uuid IN")
    )
    with pytest.raises(Refused, match=r"new servers.*UNIQUE"):
        rehearse(map, tmp_path / "db", None, None, None)
