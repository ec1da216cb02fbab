"""A site provisions through its `act` script, and builds VMs on reservations, which outlast a restore."""

import json
import uuid

from tests.outsider.cloud import until
from tests.outsider.estate import read_table, row
from tests.outsider.small_cloud import rebuilt, request_id
from tests.outsider.test_requests_through_restores import SUBNETS, creates, help_the_store, restore
from tests.outsider.test_restored_store_makes_a_vm_again import copy, restart_the_store

VOLUMES = [row("volumes", name, "st", 1, "acme", "false") for name in ("v1", "v2", "v3")]
MACHINES = {host: ("hypervisor", {}) for host in "ab"}
MACHINES |= {"sw": ("switch", {"subnets": SUBNETS}), "st": ("storage", {"volumes": VOLUMES, "exports": []})}
TERMS = "--vcpus", 1, "--ram-mb", 1, "--subnet", "s", "--subnet", "t"


def decided(cloud, *command, but=("uncertain", "pending")):
    """Repeats the command until it has an outcome."""

    def run():
        help_the_store(cloud)
        answer = json.loads(cloud.cli(*command, "--json", codes=range(8)) or "{}")
        return answer.get("outcome", but[0]) not in but and answer

    return until(run, 180)


def granted(cloud, *command):
    """The whole command that got a grant, and that. A host that is slow to answer may cost a refusal."""

    def run():
        status, era = cloud.get(0, "era")
        whole = *command, "--request", f"{era}-{uuid.uuid4()}"
        answer = decided(cloud, *whole) if status == 200 else {"outcome": "refused"}
        return answer["outcome"] != "refused" and (whole, answer)

    return until(run, 180)


def held(cloud):
    status, listed = cloud.get(0, "reservations")
    return {each["request"]: each["state"] for each in listed} if status == 200 else None


def exported(cloud, ip):
    cloud.cli("export", "--format", "csv", "--out", "export")
    return [(each["state"], each["source"]) for each in read_table(cloud.folder / "export/ips.csv") if each["ip"] == ip]


def build(cloud, host, answer):
    own = {"vm": answer["vm"], "host": host}
    with cloud.editing(host) as tables:
        tables.setdefault("vms", []).append(own | {"power": "running"})
        tables.setdefault("attachments", []).append(own | {"volume": "v3"})
        for port in answer["ports"]:
            tables.setdefault("ports", []).append(own | {"port": port["port"], "mac": port["mac"]})
            tables.setdefault("ips", []).append({name: port[name] for name in ("subnet", "ip", "port")})


def test_a_scheduler_gets_vms_and_reservations(tmp_path):
    with rebuilt(tmp_path, MACHINES, {}) as cloud:
        (tmp_path / "payload").write_text(payload := "#cloud-config\nhostname: café\n")
        parts = "--volume", "v1", "--volume", "v2", "--payload", "payload", "--image", "debian", "--root-gb", 20
        _, made = granted(cloud, "provision", *TERMS, *parts)
        (act,) = creates(cloud)
        assert (act["payload"], act["image"], act["root_gb"], len(act["rows"]["attachments"])) == (
            payload,
            "debian",
            20,
            2,
        )
        assert [each["ip"] for each in act["rows"]["ips"]] == [port["ip"] for port in made["ports"]]
        assert "cloud-config" not in json.dumps(act["rows"]) + cloud.log(made["host"])

        restart_the_store(cloud, copy)
        again, kept = granted(cloud, "reserve", *TERMS, "--volume", "v3", "--host", "a")
        _, spare = granted(cloud, "reserve", *TERMS)
        until(lambda: exported(cloud, kept["ports"][1]["ip"]) == [("reserved", f"reservation:{kept['request']}")])

        cloud.kill("a")
        restart_the_store(cloud, restore)
        cloud.start_agent("a")
        until(lambda: help_the_store(cloud) or held(cloud) == {each["request"]: "uncertain" for each in (kept, spare)})
        rival = "provision", *TERMS, "--ip", "any", "--ip", spare["ports"][1]["ip"]
        assert decided(cloud, *rival, "--request", request_id(cloud))["outcome"] == "refused"

        build(cloud, "b", kept)
        assert decided(cloud, *again) == kept | {"outcome": "created", "host": "b", "ignored": True}
        assert decided(cloud, "reservation", "cancel", spare["request"])["outcome"] == "cancelled"
        granted(cloud, *rival)
        until(lambda: held(cloud) == {})
        until(lambda: (tmp_path / "agents/a/state/reservations-1.json").read_text() == "{}")
        assert "No reservations" in cloud.cli("reservation", "list") and not cloud.tracebacks()
