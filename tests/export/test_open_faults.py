"""An export that loses an earlier one's rows, and one that takes too much memory."""

import tracemalloc
from contextlib import nullcontext

import pytest

from rollcall.export.archive import Archive
from rollcall.export.postgres import write_script
from rollcall.model.errors import Refused
from tests.export.test_second_loss import streamed
from tests.ledger.desk import merged, rows, vm
from tests.ledger.plain import cloud


@pytest.mark.parametrize("is_labelled", [True, False])
@pytest.mark.parametrize("is_dark", [False, True])
def test_another_stores_postgres_script_erases_no_dark_racks_vm(tmp_path, is_dark, is_labelled):
    """Up to 0.5.0, a script has no manifest in a comment."""
    odd = rows(vms=[{"vm": "-- manifest {", "host": "c", "name": "a\tb\n\\.\n", "note": 'a "b\\'}])
    backup, held = rows(hosts=[{"host": "c", "kind": "hypervisor", "rack": "r1"}]), merged(vm("newer-vm", "c"), odd)
    write_script(Archive(streamed(cloud(backup, c=held))), out := tmp_path / "out.sql", "rollcall")
    if not is_labelled:
        out.write_text(out.read_text().rpartition("-- manifest")[0] + "COMMIT;\n")
    second, before = cloud(backup, **({} if is_dark else {"c": held})), out.read_text()
    second.state.store, second.state.epoch.generation = "another", 200
    with pytest.raises(Refused, match="rows that this one lacks") if is_dark else nullcontext():
        write_script(Archive(streamed(second)), out, "rollcall")
    assert "newer-vm" in out.read_text() and (out.read_text() == before) == is_dark


def test_a_store_replaces_its_own_postgres_script_but_not_once_it_has_gone_back(tmp_path):
    older = list(streamed(desk := cloud({}, a=vm("first", "a"))))
    write_script(Archive(older), out := tmp_path / "out.sql", "rollcall")
    desk.report("a", vm("second", "a"))
    write_script(Archive(streamed(desk)), out, "rollcall")
    with pytest.raises(Refused, match="newer than this store"):
        write_script(Archive(older), out, "rollcall")
    assert "second" in out.read_text()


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
