"""See journal/bugs/stray-witness-and-a-dark-host.md. In the control, the row that shows the mismatch is a claim."""

from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, guest, provision, rebuilt

IP = "10.1.0.5"
SUBNETS = [row("subnets", "s", "n", "10.1.0.0/24", "", "sw"), row("subnets", "t", "m", "10.1.0.0/24", "", "")]


def test_a_subnet_that_only_a_witness_puts_on_the_network_needs_its_proof_too(tmp_path):
    web = guest("web", "a", "10.1.0.9", "t")
    web["ips"] = web["ips"] if CONTROL else [row("ips", "t", "10.1.0.9", "port-web", "a", "false", witness="true")]
    hypervisors = {"a": ("hypervisor", web), "b": ("hypervisor", guest("db", "b", IP, "t"))}
    machines = hypervisors | {"sw": ("switch", {"subnets": SUBNETS[:1]})}
    with rebuilt(tmp_path, machines, {"subnets": SUBNETS}, dark=["b"]) as cloud:
        answer = provision(cloud, ip=IP)
        assert (answer["outcome"], (answer["problem"] or {}).get("evidence")) == ("refused", ["no answer from b"])
