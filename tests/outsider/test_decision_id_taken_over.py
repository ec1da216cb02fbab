"""A decision's id comes again with other terms while the first is still being applied in slices."""

import contextlib
import json
import signal

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import row

SCRAPPED = 30_000  # Eight are retired in each entry, in the order of their names. That takes thousands of commits.
RETIRE = {"id": "ticket-7", "what": {"act": "retire", "racks": ["r2"]}}
ADD = {"id": "ticket-7", "what": {"act": "addsubnet", "subnet": "s", "network": "n", "cidr": "10.1.0.0/24"}}


@pytest.mark.parametrize("moment", ["meanwhile", "afterwards"])
def test_a_decision_id_keeps_its_first_terms(tmp_path, moment):
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.add_agents({f"hv{cloud.port}": ("hypervisor", {"vms": []})})
        cloud.rebuild({})
        leader = cloud.leader()
        follower = (leader + 1) % 3

        def decide(body):
            """Sending it again is how a caller learns the outcome after a 503."""
            return until(lambda: (found := cloud.post(leader, "decide", **body))[0] in (200, 400) and found, 300)

        def is_retired(number):
            return cloud.get(leader, "read", kind="host", id=f"old-{number:05}")[1].get("state") == "absent"

        old = [row("hosts", f"old-{number:05}", "hypervisor", "r2", 1, 1) for number in range(SCRAPPED)]
        decide({"id": "roster", "what": {"act": "roster", "hosts": old}})
        with contextlib.closing(cloud.connect(follower)) as link:
            link.request("POST", "/v1/decide", json.dumps(RETIRE), {"Content-Type": "application/json"})
            until(lambda: is_retired(0))
            cloud.signal(follower, signal.SIGKILL)  # Or the terms that it proposes again each second might come last.
        if moment == "afterwards":
            until(lambda: is_retired(SCRAPPED - 1), 300)

        second, first = decide(ADD), decide(RETIRE)

        assert (second[1].get("code"), first[1].get("count")) == ("request-reused", SCRAPPED), (second, first)
