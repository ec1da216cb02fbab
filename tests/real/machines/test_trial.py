"""A standby's trial of OpenStack's repair, with a real scratch server."""

import json

import pytest

from rollcall.model.errors import Refused
from rollcall.openstack.repair.steps import write_repair
from rollcall.openstack.trial import try_repair
from rollcall.openstack.verify.steps import verify
from tests.openstack.tenants import DUMP, IDS, Tenants
from tests.real.machines.test_verify import KEY


def marked(cloud, mark):
    cloud.save()
    manifest = cloud.folder / "manifest.json"
    manifest.write_text(json.dumps(json.loads(manifest.read_text()) | {mark: True}))
    return cloud.folder


def test_it_fails_on_a_difference_until_that_is_accepted_and_leaves_no_sql(tmp_path):
    cloud, out = Tenants(tmp_path / "export"), tmp_path / "out"
    cloud.port("steady")["options"] = ["map", [["requested-chassis", "hv9"]]]
    inputs = marked(cloud, "forecast"), [DUMP]
    note = try_repair(*inputs, northbound=cloud.copy, out=out)
    assert not note.verified and IDS["steady"] in note.evidence[0]
    assert try_repair(*inputs, northbound=cloud.copy, accept=out / "differences.txt", out=out).verified
    assert sorted(each.name for each in out.iterdir()) == ["differences.txt", "report.txt"]


@pytest.mark.parametrize("mark", ["standby", "forecast"])
def test_nothing_that_can_be_applied_comes_of_a_standby(tmp_path, mark):
    cloud, out = Tenants(tmp_path / "export"), tmp_path / "out"
    inputs = marked(cloud, mark), [DUMP], out
    write_repair(*inputs, northbound=cloud.copy)
    with pytest.raises(Refused, match="nothing is fenced"):
        verify(*inputs, KEY, cloud.copy)
    verify(*inputs, None, cloud.copy)
    assert not (out / "verified.sql").exists()
