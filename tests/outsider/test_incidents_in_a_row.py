"""One store goes through three incidents, under load and faults, and sends no order of one that has ended."""

import json
import re
import signal
import uuid
from pathlib import Path

from tests import live
from tests.outsider.cloud import Load, own_name, until
from tests.outsider.estate import row
from tests.outsider.small_cloud import rebuilt, request_id, roll_call

SUBNET = row("subnets", "s", "n", "10.1.0.0/16", "", "")


def ordered(cloud, hosts):
    """The VM of each command that an agent has judged, whether or not it obeyed."""
    lines = (line for host in hosts for line in cloud.log(host).split("\n")[:-1] if " a command" in line)
    return sorted(json.loads(line)["resource"] for line in lines)


def awaits_a_lock(process):
    return re.search(rf"-> FLOCK .* WRITE {process.pid} ", Path("/proc/locks").read_text())


def lose_power_in_a_create(cloud, host):
    wish = {"request": request_id(cloud), "vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1, "subnet": "s", "host": host}
    with cloud.editing(host):  # The script waits for this.
        acting = until(lambda: cloud.give_up_on(wish, 0.5) or [*filter(awaits_a_lock, cloud.acting(host))])
        cloud.signal(host, signal.SIGSTOP)
        live.send(acting)
        cloud.silence(host)
    return wish["vm"]


def disturb(cloud, incident):
    victims = list(cloud.replicas) if incident == 1 else [cloud.leader()]
    for number in victims:
        cloud.kill(number)
    cloud.start(*victims)
    cloud.ready()


def test_no_order_of_an_ended_incident_is_sent(tmp_path):
    hosts = [own_name(f"thrice-{name}") for name in "abc"]
    machines = {host: ("hypervisor", {"hosts": [{"migrations": "overlap"}]}) for host in hosts}
    ended, sent = set(), []
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:

        def of_ended_incidents():
            return [vm for vm in ordered(cloud, hosts) if vm in ended]

        for incident, victim in enumerate(hosts):
            cloud.cli("seal", "--all")
            with Load(cloud, [("s", "10.1")]) as load:
                load.goes_on()
                disturb(cloud, incident)
                load.goes_on()
                until(lambda: cloud.hosts_are("covered"))
                left_open = lose_power_in_a_create(cloud, victim)
                load.goes_on()
                assert of_ended_incidents() == sent
                cloud.cli("handback")
            assert cloud.read(0, "status")["provisioning"]
            cloud.hand_back()
            load.judge()
            ended |= {left_open, *(wish["vm"] for wish, _ in load.provisions)}
            sent, made = of_ended_incidents(), cloud.acts()
            assert {grant["vm"] for grant in load.granted} <= set(sent)

            cloud.start_agent(victim)
            disturb(cloud, incident + 1)
            until(lambda: cloud.hosts_are("covered"))
            cloud.cli("rebuild", "--roster", "roster/hosts.csv")
            roll_call(cloud)
            assert (of_ended_incidents(), cloud.acts()) == (sent, made)
        assert not cloud.tracebacks()
