"""Creates are uncertain when every replica restarts. Their VMs then appear, while the callers repeat their requests.

It is a race, so the logs' links are slow, and each of many requests runs it in turn.
"""

import contextlib
import json
import re
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.outsider.cloud import Cloud, ask, until
from tests.outsider.small_cloud import SUBNET, request_id, roll_call, setting_up
from tests.outsider.test_override_on_slow_links import SlowLinks

REQUESTS, CALLERS, ONE_WAY_S = 24, 9, 0.04


class Queueing(Cloud):
    """A create's script hands its order on, and ends well."""

    def start_agent(self, host, source=None):
        path = self.folder / f"agents/{host}/agent.toml"
        act = json.dumps(["sh", "-c", f"(cat; echo) >> {self.folder}/orders"])
        if 'kind = "hypervisor"' in (text := path.read_text()) and "poll_s" not in text:
            path.write_text(re.sub(r"act = \[[^]]*]", f"act = {act}", text) + "poll_s = 0.2\n")
        super().start_agent(host, source)

    def order(self, host, **terms):
        """Returns the request once its script has the order."""
        wish = {"request": request_id(self), "vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1}
        wish |= {"subnet": "s", "host": host} | terms
        (orders := self.folder / "orders").touch()
        until(lambda: self.give_up_on(wish, 0.2) or wish["vm"] in orders.read_text())
        return wish

    def carry_out(self, wish):
        orders = map(json.loads, filter(None, (self.folder / "orders").read_text().splitlines()))
        with self.editing(wish["host"]) as tables:
            for table, rows in next(o for o in orders if o["rows"]["vms"][0]["vm"] == wish["vm"])["rows"].items():
                tables.setdefault(table, []).extend(rows)


@pytest.mark.parametrize("restarted", [[0], [0, 1, 2]])
def test_the_store_outlasts_the_repeats(tmp_path, restarted):
    with Queueing(tmp_path) as cloud, SlowLinks(cloud) as links, ThreadPoolExecutor(CALLERS) as pool:
        host, is_over = f"a{cloud.port}", threading.Event()
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents({host: ("hypervisor", {})})
            cloud.rebuild({"subnets": [SUBNET]})
            wishes = list(pool.map(cloud.order, [host] * REQUESTS))
            roll_call(cloud)
            for number in restarted:
                cloud.kill(number)
            cloud.start(*restarted)
            cloud.ready()
            until(lambda: cloud.hosts_are("covered"))
            roll_call(cloud)
            links.delay_s = ONE_WAY_S

        def repeat(wish, caller):
            with contextlib.closing(cloud.connect(caller % 3, timeout=2)) as connection:
                while not is_over.is_set() and ask(connection, "/v1/provision", wish)[0] != 200:
                    is_over.wait(0.01 * caller)

        with setting_up(), contextlib.ExitStack() as stack:
            stack.callback(is_over.set)
            for wish in wishes:
                callers = [pool.submit(repeat, wish, each) for each in range(CALLERS)]
                cloud.carry_out(wish)
                until(lambda callers=callers: all(each.done() for each in callers) or cloud.tracebacks())
                if cloud.tracebacks():
                    print("It crashed at request", wishes.index(wish) + 1)
                    break
        assert not cloud.tracebacks()
