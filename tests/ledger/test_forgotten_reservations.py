"""What a restored store cannot learn again of a reservation."""

import pytest

from tests.ledger import test_reserved_on_plain_libvirt as plain
from tests.ledger.test_reservations import RIVALS, cloud, cold_start, reserve
from tests.open_bugs import bug


@pytest.mark.parametrize("has_copy", [True, bug(False, "reservation-lost-with-its-host")])
def test_its_address_stays_held(has_copy):
    """Its host has no copy once it has lost both its folders."""
    reserve(lost := cloud())
    cold_start(desk := cloud(), **({"notes": lost.notes} if has_copy else {}))
    assert desk.provision("rival", **RIVALS["back"]).outcome != "created"


@pytest.mark.parametrize("has_copy", [True, bug(False, "reserved-vm-loses-its-owner")])
def test_its_vm_keeps_its_owner(has_copy):
    """Its host drops the copy once the VM is reported."""
    port, notes = plain.reserved(plain.cloud({}))
    desk = plain.cloud({}, b=plain.guest(9, "b", plain.card(9).replace(plain.mac(9), port.mac)))
    if has_copy:
        desk.report("a", notes=notes, made_up=True)
    desk.run(3)
    assert plain.fields(desk, "vm", plain.uuid(9)).get("project") == "acme"
