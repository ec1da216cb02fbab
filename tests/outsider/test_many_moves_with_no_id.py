"""See journal/bugs/many-moves-with-no-id.md. In the control, the migrations have ids."""

import random

from tests.outsider.scripted import change, rebuilt, verdict
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, setting_up
from tests.outsider.test_departures import start_gateway
from tests.outsider.test_restored_store_makes_a_vm_again import settle

HOSTS = "abcdefgh"
VMS = 30  # Which of them show it depends on the order in which the hosts report.


def test_vms_that_moved_often_while_their_hosts_were_cut_off_are_absent_once_deleted(tmp_path):
    dice, told = random.Random(1), {host: [] for host in HOSTS}
    for vm in range(VMS):
        rows, source = {host: guest(f"vm{vm}", host, f"10.1.0.{vm + 5}") for host in HOSTS}, "a"
        told[source].append({"add": rows[source]})
        for number in range(18):
            target = dice.choice(HOSTS.replace(source, ""))
            id = {"migration": f"m-{vm}-{number}"} if CONTROL else {}
            named = {"destination": target} if number % 3 == 0 else {}
            told[source].append({"remove": rows[source], "why": "migrated"} | id | named)
            told[source := target].append({"add": rows[target]} | id)
        told[source].append({"remove": rows[source], "why": "deleted"})
    machines = {host: ("hypervisor", {}) for host in HOSTS}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}, behind_gateway=HOSTS) as cloud:
        with setting_up():
            cloud.kill("gw")
            for host, changes in told.items():
                change(cloud, host, {}, *changes)
            start_gateway(cloud)
            settle(cloud, len(HOSTS))
            found = [verdict(cloud, "vm", f"vm{vm}") for vm in range(VMS)]
        assert set(found) == {"absent"}, f"{found.count('moving')} of {VMS} are moving"
