"""The checker knows that the volume of a VM which nobody saw deleted is kept."""

from rollcall.drill.check import Promise, check
from tests.drill.handmade import backup_of, cloud, drill, provision, row, vm


def test_a_drill_keeps_it_until_its_release_and_a_false_record_of_that_fails(tmp_path):
    live = cloud()
    live["volumes"] += [row("volumes", name, "st", "10", "shop", "false") for name in ("first", "second")]
    backup = backup_of(live)
    backup["vms"].append(vm("shelved", "hv-b"))
    backup["attachments"] += [row("attachments", name, "shelved", "hv-b") for name in ("first", "second")]
    release = {"at": 3, "operator": ["volume", "release", "first"]}
    events = [provision(2, "early", volume="first"), release, provision(6, "late", volume="first")]
    out = drill(tmp_path, events, live=live, backup=backup)
    assert [out.history[name]["outcome"] for name in ("early", "late")] == ["refused", "created"]

    path = out.folder / "export/attachments.csv"
    path.write_text(path.read_text().replace(",reserved,", ",absent,"))
    assert {verdict.promise for verdict in check(tmp_path / "estate", out.folder) if not verdict.ok} == {
        Promise.TRUE.value
    }
