"""Two callers begin a long list at one replica, which has served other lists to their end before."""

import pytest

from tests.outsider.cloud import Cloud
from tests.outsider.estate import row


@pytest.mark.parametrize("finished", [3, 2])
def test_a_list_under_way_outlasts_those_that_have_ended(tmp_path, finished):
    with Cloud(tmp_path) as cloud:
        host = f"hv{cloud.port}"
        cloud.start(*cloud.replicas)
        cloud.add_agents(
            {host: ("hypervisor", {"vms": [row("vms", vm, host, vm, "p", 1, 1, "running") for vm in "ab"]})}
        )
        cloud.rebuild({})

        def page(cursor):
            return cloud.get(0, "list", kind="vm", limit=1, cursor=cursor)[1]

        for _ in range(finished):
            if page(page("start")["next"])["next"]:
                pytest.fail("a list of two had a third page")
        one, other = page("start"), page("start")

        assert [page(each["next"]).get("code") for each in (one, other)] == [None, None]
