"""See journal/bugs/seal-outlives-its-grounds.md. In the controls, a host that never reported is attested."""

from tests.outsider.cloud import until
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, provision, rebuilt, roll_call, setting_up

TAKEN = "10.1.0.6"
MACHINES = {"a": ("hypervisor", {}), "b": ("hypervisor", {})}


def is_silent(cloud, host):
    return any((each["host"], each["status"]) == (host, "silent") for each in cloud.read(0, "hosts"))


def takes_the_address(cloud):
    with cloud.editing("b") as tables:
        tables |= guest("web", "b", TAKEN)


def seal(cloud):
    roll_call(cloud)
    cloud.cli("seal", "s")


def is_refused(cloud):
    with setting_up():
        roll_call(cloud)
        assert is_silent(cloud, "b")
        answer = provision(cloud, ip=TAKEN)
    assert answer["outcome"] == "refused", answer


def test_a_readmitted_host_must_report_although_it_had_before_it_fell_silent(tmp_path):
    with rebuilt(tmp_path, MACHINES, {"subnets": [SUBNET]}, dark=["b"] if CONTROL else []) as cloud:
        with setting_up():
            if not CONTROL:
                cloud.kill("b")
            takes_the_address(cloud)
            until(lambda: is_silent(cloud, "b"))
            cloud.cli("attest", "--host", "b")
            seal(cloud)
            cloud.cli("readmit", "--host", "b")
        is_refused(cloud)


def test_so_must_a_host_whose_retirement_is_taken_back(tmp_path):
    with rebuilt(tmp_path, MACHINES, {"subnets": [SUBNET]}, dark=["b"]) as cloud:
        with setting_up():
            takes_the_address(cloud)
            cloud.cli("attest" if CONTROL else "retire", "--host", "b")
            seal(cloud)
            cloud.cli(*["readmit", "--host", "b"] if CONTROL else ["roster", "confirm", "roster/hosts.csv"])
        is_refused(cloud)
