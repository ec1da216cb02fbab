"""The repair can restore an allowed address pair only if its port's row has it."""

import pytest

from rollcall.agent.machines.hypervisor.rows import Surroundings
from rollcall.agent.machines.network.southbound import _BLANK, _binding
from rollcall.model.tables import row_fields
from tests.machines.samples import NETWORK
from tests.machines.test_unseen import A, read


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no agent reads OVN's port_security")
def test_a_ports_row_has_the_range_that_ovn_lets_it_use():
    own = f"{A.mac} {A.ip}"
    record = _BLANK["Port_Binding"] | {"logical_port": A.port, "mac": own, "port_security": f"{own} 10.244.0.0/16"}
    around = Surroundings(bindings={A.port: _binding(record, NETWORK, False)})
    (row,) = read(A.xml(), around).tables["ports"]
    assert row_fields("ports", row).get("allowed_ranges") == f"10.244.0.0/16,{A.mac}"
