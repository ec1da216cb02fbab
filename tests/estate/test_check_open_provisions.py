"""A provision with no outcome holds its own scopes open, and no others."""

import pytest

from rollcall.drill.check.verdicts import Promise
from tests.estate.sample import Sample


def uncertain(racks, host="", volume="", storage="complete", shown=True):
    """The conflict and the dark rack are taken away, so that two racks could be complete."""
    s = Sample()
    for folder in ("live", "after", "export"):
        s.drop(folder, "vms", "split")
    s.planted["conflicts"], s.timings["queue_items"] = [], 2
    s.events += [{"at": 3, "operator": ["roster", "confirm"]}, {"at": 30, "fault": "kill_replica", "replica": 0}]
    for folder in ("live", "after", "export", "backup"):
        for table, rows in getattr(s, folder).items():
            getattr(s, folder)[table] = [row for row in rows if not {"d1", "pd", "rack:rd"} & set(row.split(","))]
    del s.events[0]
    s.provision(30, {"vm": "x", "subnet": "wide", "host": host, "volume": volume}, "uncertain")
    if shown:
        s.export["ips"].append("wide,fd00::21,,,,unknown,unconfirmed,")
        s.export["attachments"] += [f"{volume},x,,unknown,unconfirmed,"] * bool(volume)
    s.drop("export", "scopes", ("rack:ra", "rack:rb", "storage:st"))
    s.export["scopes"] += [f"rack:{rack},{'open' if rack in racks else 'complete'}" for rack in ("ra", "rb")]
    s.export["scopes"].append(f"storage:st,{storage}")
    return s


@pytest.mark.parametrize(
    ("sample", "wrongly_open"),
    [
        (uncertain(["ra"], host="a1", volume="spare", storage="open"), []),
        (uncertain(["rb"]), []),
        (uncertain(["rb"], host="a1"), ["rack:rb"]),
        (uncertain(["ra", "rb"]), ["rack:rb"]),
        (uncertain(["ra"], storage="open"), ["storage:st"]),
        (uncertain(["ra"], host="a1", shown=False), ["rack:ra"]),
    ],
    ids=["its own", "any one rack", "another rack", "two racks", "no volume", "it has ended"],
)
def test_scopes(sample, wrongly_open, tmp_path):
    blamed = [each.split()[2] for each in sample.broken(tmp_path).get(Promise.OPENED.value, [])]
    assert [scope for scope in blamed if scope.startswith(("rack:", "storage:"))] == wrongly_open


def test_its_parts_may_read_reserved_beside_complete_scopes(tmp_path_factory):
    without, held = (uncertain([], host="a1", volume="spare", shown=False) for _ in range(2))
    without.timings["queue_items"] = held.timings["queue_items"] = 1
    held.export["ips"].append("wide,fd00::21,,,,reserved,,provision:r")
    held.export["attachments"].append("spare,x,,reserved,,provision:r")
    assert held.broken(tmp_path_factory.mktemp("held")) == without.broken(tmp_path_factory.mktemp("without"))
