import pytest

from rollcall.backup.openstack.dump import workers
from rollcall.openstack.repair import sets
from rollcall.openstack.repair.steps import write_repair
from tests.openstack.samples import Export, dump_text


@pytest.fixture(autouse=True, scope="module")
def a_line_for_each_change():
    """These tests read the script. test_sets.py and the tests on a real server show that sets have the same result."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(sets, "MAX_ROWS", 1)
        yield


@pytest.fixture
def repair(tmp_path, monkeypatch):
    """Returns the script and the report. `approve` is the text of the operator's list of what may be deleted."""
    monkeypatch.setattr(workers, "ALONE", 10**9)  # Starting them takes longer than reading the sample.

    def repair(export, text=None, approve=None, isolated=None, **options):
        (tmp_path / "dump.sql").write_text(text or dump_text())
        (tmp_path / "approved.txt").write_text(approve or "")
        approved, isolated = approve and tmp_path / "approved.txt", export.isolated if isolated is None else isolated
        write_repair(export.folder, [tmp_path / "dump.sql"], tmp_path / "out", approved, isolated, **options)
        return [(tmp_path / "out" / name).read_text() for name in ("repair.sql", "report.txt")]

    return repair


@pytest.fixture
def complete(tmp_path):
    return Export("complete", tmp_path / "export")
