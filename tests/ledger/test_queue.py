"""What the queue tells the operator."""

from rollcall.model import requests
from rollcall.replica.queries import queue
from tests.ledger.desk import Desk, host_row, merged, rows, vm

SUBNET = {"subnet": "s", "network": "n", "cidr": "10.0.0.0/16", "registrar": "sw"}


def items(desk):
    desk.run(11)
    return queue.queue(desk.world)


def test_a_dark_rack_is_one_item_whose_hint_is_sampled():
    addresses = [f"10.0.{n // 200}.{n % 200 + 2}" for n in range(1500)]
    listed = [vm(f"v{n}", "dark", ip=ip) for n, ip in enumerate(addresses)]
    desk = Desk(merged(rows(hosts=[host_row("sw"), host_row("dark", "r2")], subnets=[SUBNET]), *listed))
    bound = [
        {"subnet": "s", "ip": ip, "port": port, "host": "sw"} for v in listed[:500] for _, ip, port, *_ in v["ips"]
    ]
    desk.join("sw", rows(subnets=[SUBNET], ips=bound))
    desk.settle()
    (item,) = (item for item in items(desk) if item.cause != "reserved-addresses")
    assert item.commands == ["rollcall attest --rack r2", "rollcall retire --rack r2"]
    assert "VMs that stay unconfirmed while any hypervisor is silent: 1,500." in item.evidence
    words = next(line for line in item.evidence if line.startswith("Witnesses hint, in a sample of 500:")).split()
    deleted, there = (int(word[:-1]) for word in words if word.endswith("%"))
    assert deleted + there == 100 and 25 <= there <= 42

    desk.decide(requests.Attest(racks=["r2"]))
    assert items(desk)[0].commands[0] == "rollcall readmit --rack r2"


def test_an_address_conflict_names_both_vms_and_the_backups_side():
    first, second = vm("old", "a", ip="10.0.0.5"), vm("new", "b", ip="10.0.0.5")
    desk = Desk(merged(rows(hosts=[host_row("a"), host_row("b")]), first))
    desk.join("a", first)
    desk.join("b", second)
    desk.settle()
    (item,) = items(desk)
    assert item.title == "Address 10.0.0.5 has 2 holders"
    assert [line.split()[0] for line in item.evidence if "of VM old" in line or "of VM new" in line] == ["b", "a"]
    assert f"The backup has it on port {first['ports'][0][0]}." in item.evidence
