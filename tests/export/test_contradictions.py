"""Where the backup's rows for a volume disagree, what is shown is what the ledger goes by."""

import pytest

from rollcall.model import requests
from rollcall.replica.queries import lists, readings
from tests.export.test_truthful import cloud, table, volume
from tests.sim.truth import merged


@pytest.mark.parametrize("is_reported", [True, False])
@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(("first", "second"), [("true", "false"), ("false", "true"), ("true", "true")])
def test_a_volume_is_shown_as_shared_only_if_every_row_says_so(first, second, order, is_reported):
    listed = [volume(multiattach=first), volume(size_gb="2", multiattach=second)][::order]
    backup = merged(*listed, volume(volume="other", multiattach="true"))
    desk = cloud(backup, st1=volume(unseen="multiattach")) if is_reported else cloud(backup, silent=["st1"], hv1={})
    expected = min(first, second)
    assert readings.read(desk.world, requests.Ref(kind="volume", id="data")).fields["multiattach"] == expected
    assert lists.listing(desk.world, requests.Filter(kind="volume")).readings[0].fields["multiattach"] == expected
    shown = {(row["volume"], row["multiattach"]) for row in table(desk, "volumes")}
    assert shown == {("data", expected), ("other", "true")}
