"""See journal/bugs/registrars-guest-in-flight.md."""

from tests.outsider.estate import row
from tests.outsider.scripted import change, rebuilt, verdict
from tests.outsider.small_cloud import CONTROL, decide, guest, provision, roll_call, setting_up

IP = "10.1.0.5"


def test_a_vm_that_migrates_off_its_registrar_keeps_its_address(tmp_path):
    registrar = "r" if CONTROL else "a"
    subnets = {"subnets": [row("subnets", "s", "n", "10.1.0.0/24", "", registrar)]}
    binding, web = {"ips": guest("web", registrar, IP)["ips"]}, guest("web", "a", IP)
    hosts = {"a": web, "b": {}, "r": subnets | binding} if CONTROL else {"a": web | subnets, "b": {}, "r": {}}
    with rebuilt(tmp_path, {host: ("hypervisor", tables) for host, tables in hosts.items()}, subnets) as cloud:
        with setting_up():
            assert verdict(cloud, "ip", IP, "s") == "live"
            stays = {} if CONTROL else subnets | binding
            left = {table: rows for table, rows in web.items() if table not in stays}
            change(cloud, "a", stays, {"remove": left, "why": "migrated", "migration": "m1"})
            roll_call(cloud)
            assert verdict(cloud, "vm", "web") == "moving"
            change(cloud, registrar, subnets)  # The lease runs out.
            roll_call(cloud)
            assert verdict(cloud, "vm", "web") == "moving"
            in_flight = verdict(cloud, "ip", IP, "s")
            decide(cloud, "release")
            outcome = provision(cloud, ip=IP, host="r")["outcome"]
            change(cloud, "b", arrived := guest("web", "b", IP), {"add": arrived, "migration": "m1"})
            roll_call(cloud)
        assert f"{in_flight} {outcome} {verdict(cloud, 'ip', IP, 's')}" == "moving refused live"
