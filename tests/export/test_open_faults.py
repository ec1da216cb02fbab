"""An export that loses an earlier one's rows, and one that takes too much memory."""

import tracemalloc
from contextlib import suppress

import pytest

from rollcall.export.archive import Archive
from rollcall.export.postgres import write_script
from rollcall.model.errors import Refused
from tests.export.test_second_loss import streamed
from tests.ledger.desk import rows, vm
from tests.ledger.plain import cloud
from tests.open_bugs import bug


@pytest.mark.parametrize("is_dark", [False, bug(True, "stale-export-replaces-newer")])
def test_another_stores_postgres_script_erases_no_dark_racks_vm(tmp_path, is_dark):
    backup, held = rows(hosts=[{"host": "c", "kind": "hypervisor", "rack": "r1"}]), {"c": vm("newer-vm", "c")}
    write_script(Archive(streamed(cloud(backup, **held))), out := tmp_path / "out.sql", "rollcall")
    second = cloud(backup, **({} if is_dark else held))
    second.state.store, second.state.epoch.generation = "another", 200
    with suppress(Refused):
        write_script(Archive(streamed(second)), out, "rollcall")
    assert "newer-vm" in out.read_text()


@pytest.mark.parametrize("name", ["label", "label_{n}"])
def test_four_times_the_vms_take_about_four_times_the_memory(name):
    def peak(count):
        guests = [{"vm": f"vm-{n}", "host": "a", "power": "running", name.format(n=n): "x"} for n in range(count)]
        desk = cloud({}, a=rows(vms=guests))
        tracemalloc.start()
        try:
            streamed(desk)
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    few, many = (min(peak(count), peak(count)) for count in (150, 600))  # A first export also imports modules.
    assert many < 6 * few
