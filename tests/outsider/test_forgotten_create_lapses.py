"""See journal/bugs/forgotten-create-lapses.md."""

import json
import re
import shutil
import uuid

import pytest

from rollcall.agent import kernel_copy
from tests.outsider.cloud import Cloud, until
from tests.outsider.small_cloud import provision, request_id, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import SUBNET, copy, restart_the_store, restore, settle


class Queueing(Cloud):
    """The script of host `a` only queues its order."""

    def start_agent(self, host, source=None):
        if host.startswith("a"):
            path = self.folder / f"agents/{host}/agent.toml"
            act = json.dumps(["sh", "-c", f"cat > {self.folder}/order.json"])
            path.write_text(re.sub(r"act = \[[^]]*]", f"act = {act}", path.read_text()))
        super().start_agent(host, source)

    def queued(self, host):
        """A request whose create has ended uncertain. On a busy machine a brief silence may refuse one first."""
        wish = {"request": request_id(self), "vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1}
        wish |= {"subnet": "s", "host": host}
        return wish if self.answer(wish, "Nobody knows whether")["outcome"] == "uncertain" else None

    def answer(self, wish, words):
        """The first that is final, or has these words."""

        def told():
            found = self.write(0, "provision", **wish)
            return (found["outcome"] != "uncertain" or words in str(found)) and found

        return until(told)

    def enrol_anew(self, host):
        home = self.folder / f"agents/{host}"
        (self.folder / "token").write_text(self.cli("enroll", "token", "--host", host))
        self.cli("enroll", "join", "--token-file", "token", "--host", host, "--out", "anew")
        shutil.rmtree(home / "state")
        shutil.rmtree(home / "credentials")
        for place in kernel_copy.PLACES:  # The record of steps has a third copy there.
            for path in kernel_copy.folder_for(home / "credentials", place).glob("pending-*"):
                path.unlink()
        shutil.copytree(self.folder / "anew/credentials", home / "credentials")


@pytest.mark.parametrize("end", ["lands", "is abandoned"])
def test_a_create_of_which_every_record_is_lost_keeps_its_request_and_its_vms_id_in_doubt(tmp_path, end):
    with Queueing(tmp_path) as cloud:
        a, b, switch = (f"{name}{cloud.port}" for name in ("a", "b", "sw"))
        subnet, remedy = SUBNET | {"registrar": switch}, f"rollcall abandon {a}"
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents({a: ("hypervisor", {}), b: ("hypervisor", {}), switch: ("switch", {"subnets": [subnet]})})
            cloud.rebuild({"subnets": [subnet]})
            settle(cloud, 3)
            restart_the_store(cloud, copy)
            settle(cloud, 3)
            wish = until(lambda: cloud.queued(a))
            cloud.kill(a)
            restart_the_store(cloud, restore)
            cloud.advance()
            cloud.enrol_anew(a)
            cloud.start_agent(a)
            settle(cloud, 3)
            cloud.cli("epoch", "renew")
            until(lambda: remedy in cloud.cli("queue", "--json"))
        repeat = cloud.answer(wish, remedy)
        until(lambda: remedy in str(provision(cloud, vm=wish["vm"], host=b)) or cloud.tables(b).get("vms"))
        assert (repeat["outcome"], cloud.tables(b).get("vms", [])) == ("uncertain", [])
        if end == "lands":
            with cloud.editing(a) as tables:
                tables.update(json.loads((tmp_path / "order.json").read_text())["rows"])
            until(lambda: cloud.write(0, "provision", **wish)["outcome"] == "created")
        else:
            cloud.cli("abandon", a)
            until(lambda: cloud.write(0, "provision", **wish)["outcome"] == "lapsed")
            until(lambda: provision(cloud, vm=wish["vm"], host=b) and cloud.tables(b).get("vms"))
