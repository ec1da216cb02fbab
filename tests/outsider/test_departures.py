"""A migration told again, and a second one from the same host."""

import re

from tests.outsider.cloud import Cloud, slow, until
from tests.outsider.test_upgrade import SUBNETS, vm_on

pytestmark = slow
PARTS = [("vm", "v5", ""), ("port", "p5", ""), ("ip", "10.1.0.5", "wide")]
GONE, MOVING, LIVE = ["absent", "absent", "reserved"], ["moving"] * 3, ["live"] * 3
SCRIPT = 'now=$(cat "$0"); case "$now" in *changes*) echo {} > "$0";; esac; printf %s "$now"; echo >> "$0.scans"'


def readings(cloud):
    until(lambda: cloud.hosts_are("covered"))
    cloud.cli("call")
    answers = (cloud.read(n, "read", kind=kind, id=id, within=within) for n, (kind, id, within) in enumerate(PARTS))
    return [answer["reason"] or answer["state"] for answer in answers]


def scanned(cloud, host):
    """Returns once a scan that began after this call has read the machine."""
    scans = cloud.folder / f"{host}.json.scans"
    wanted = scans.stat().st_size + 2
    until(lambda: scans.stat().st_size >= wanted)


def arrive(cloud, host):
    with cloud.editing(host) as tables:
        tables.update(vm_on(host, 5))
    scanned(cloud, host)


def leave(cloud, host, why):
    """The script lists it in one run only, as `changes` asks. Listed again, it would be a second departure."""
    with cloud.editing(host) as tables:
        tables.clear()
        tables["changes"] = [{"remove": vm_on(host, 5), "why": why}]
    scanned(cloud, host)


def stop_gateway(cloud):
    cloud.kill("gw")
    until(lambda: cloud.get(0, "status")[1].get("hosts", {}).get("silent"))


def start_gateway(cloud):
    cloud.spawn("gw", "gateway", "--config", "gw/gateway.toml")


def test_a_repeat_leaves_a_deleted_vm_absent_and_a_second_departure_is_a_move(tmp_path):
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.add_agents({"a": ("hypervisor", {}), "b": ("hypervisor", {})})
        address = f"127.0.0.1:{cloud.port + 7}"
        cloud.cli("enroll", "gateway", "gw", "--listen", address, "--out", "gw")
        start_gateway(cloud)
        for host in "ab":
            cloud.kill(host)
            config = tmp_path / f"agents/{host}/agent.toml"
            text = config.read_text().replace('["cat", ', f"""["sh", "-c", '{SCRIPT}', """)
            text = re.sub(r"gateways = \[[^]]*]", f'gateways = ["{address}"]', text) if host == "a" else text
            config.write_text(text + "poll_s = 0.5\n")
            cloud.start_agent(host)
        cloud.rebuild({"subnets": SUBNETS[:1]})
        arrive(cloud, "a")
        leave(cloud, "a", "migrated")
        assert readings(cloud) == MOVING
        arrive(cloud, "b")
        leave(cloud, "b", "deleted")
        assert readings(cloud) == GONE

        stop_gateway(cloud)
        cloud.kill(leader := cloud.leader())
        cloud.start(leader)
        cloud.ready()
        cloud.cli("epoch", "advance")  # So the agent tells all that it remembers.
        start_gateway(cloud)
        assert readings(cloud) == GONE

        stop_gateway(cloud)
        arrive(cloud, "a")
        leave(cloud, "a", "migrated")
        cloud.cli("epoch", "advance")
        start_gateway(cloud)
        assert readings(cloud) == MOVING
        arrive(cloud, "b")
        assert readings(cloud) == LIVE
        assert not cloud.tracebacks()
