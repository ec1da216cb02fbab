import json

import msgspec

from tests.api import scripted
from tests.api.scripted import status


def test_doctor_fails_a_replica_that_follows_but_cannot_write(replicas, cli, monkeypatch):
    def view(service):
        waiting_for = "a working disk" if service is replicas.services[1] else ""
        return msgspec.structs.replace(status().replica, waiting_for=waiting_for)

    monkeypatch.setattr(scripted.Scripted, "replica", view)
    replicas.script(status=status(gateways=2))
    scripted.eventually(lambda: replicas.client().only(replicas.site.replicas[1].api, 5).replica().waiting_for)
    ran = cli("doctor --json")
    failed = [(each["check"], each["subject"]) for each in json.loads(ran.out) if each["result"] == "failed"]
    assert (ran.code, failed) == (1, [("replica", replicas.site.replicas[1].api)])
