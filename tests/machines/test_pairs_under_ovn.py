"""The repair can restore an allowed address pair only if its port's row has it."""

from rollcall.agent.machines.hypervisor.rows import Surroundings
from rollcall.agent.machines.network.southbound import _BLANK, as_binding
from rollcall.model.tables import gathered, row_fields
from tests.machines.samples import NETWORK
from tests.machines.test_unseen import A, read


def test_a_ports_row_has_the_range_that_ovn_lets_it_use():
    own = f"{A.mac} {A.ip}"
    record = _BLANK["Port_Binding"] | {"logical_port": A.port, "mac": own, "port_security": f"{own} 10.244.0.0/16"}
    around = Surroundings(bindings={A.port: as_binding(record, NETWORK, False)})
    (row,) = read(A.xml(), around).tables["ports"]
    assert row_fields("ports", row).get("allowed_ranges") == f"10.244.0.0/16,{A.mac}"


VRRP = "00:00:5e:00:01:33"


def port_with(**columns):
    around = Surroundings(bindings={A.port: as_binding(_BLANK["Port_Binding"] | columns, NETWORK, False)})
    (row,) = read(A.xml(), around).tables["ports"]
    return row_fields("ports", row)


def test_an_address_keeps_each_of_its_macs():
    own = f"{A.mac} {A.ip}"
    port = port_with(mac=[VRRP, own], port_security=[f"{VRRP} 10.1.0.9", f"{VRRP} {A.ip}", f"{own} 10.1.0.9"])
    assert port["unclaimed"] == f"10.1.0.9,{A.mac},flows"
    assert set(port["allowed_ranges"].split()) == {f"10.1.0.9,{VRRP}", f"{A.ip},{VRRP}"}


def test_the_entry_that_2026_2_adds_for_vrrp_is_no_further_pair():
    own = f"{A.mac} {A.ip}"
    port = port_with(mac=[VRRP, own], port_security=[f"VRRPv3 {A.mac} {VRRP} 10.1.0.9", f"{VRRP} 10.1.0.9", own])
    assert port["unclaimed"] == f"10.1.0.9,{VRRP},flows" and "allowed_ranges" not in port


def test_a_pairs_mac_is_not_taken_for_the_ports():
    assert as_binding(_BLANK["Port_Binding"] | {"mac": [VRRP, f"{A.mac} {A.ip}"]}, NETWORK, False).mac == A.mac


def test_a_port_without_port_security_says_so():
    assert port_with(mac=[f"{A.mac} {A.ip}", "unknown"], port_security=[])["firewall"] == "off"
    assert "firewall" not in port_with(mac=f"{A.mac} {A.ip}", port_security=[])


def test_more_pairs_than_one_field_holds_are_all_reported():
    singles = [f"10.2.{n // 250}.{n % 250 + 1}" for n in range(5000)]
    ranges = [f"10.{n // 250 + 3}.{n % 250}.0/24" for n in range(5000)]
    port = port_with(mac=f"{A.mac} {A.ip}", port_security=" ".join([A.mac, A.ip, *singles, *ranges]))
    assert sorted(gathered(port, "unclaimed")) == sorted(f"{ip},{A.mac},flows" for ip in singles)
    assert sorted(gathered(port, "allowed_ranges")) == sorted(f"{each},{A.mac}" for each in ranges)
