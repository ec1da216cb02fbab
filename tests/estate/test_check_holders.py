"""An export may be in doubt about one holder of an address that is otherwise decided, but only with a cause."""

import pytest

from rollcall.drill.check import Promise
from tests.estate.sample import Sample


def is_objected_to(sample, folder, address):
    return any(address in str(each) for each in sample.broken(folder).get(Promise.DECIDED.value, []))


@pytest.mark.parametrize(("port", "broken"), [("pd", False), ("pn", True)])
def test_a_further_sharer_needs_a_port_that_is_unconfirmed(tmp_path, port, broken):
    sample = Sample()
    for folder in ("live", "after", "export"):
        sample.replace(folder, "ips", "10.0.0.5,p1,a1,false", "10.0.0.5,p1,a1,true")
    sample.backup["ips"] += [f"local,10.0.0.5,{each},,true" for each in ("p1", port)]
    sample.export["ips"].append(f"local,10.0.0.5,{port},,true,unknown,unconfirmed,backup")
    assert is_objected_to(sample, tmp_path, "10.0.0.5") == broken


@pytest.mark.parametrize(("outcome", "broken"), [("uncertain", False), ("refused", True)])
def test_an_address_with_no_source_needs_a_request_with_no_outcome(tmp_path, outcome, broken):
    sample = Sample()
    sample.provision(7, {"vm": "x", "subnet": "local"}, outcome)
    sample.export["ips"].append("local,10.0.0.77,,,false,unknown,unconfirmed,")
    assert is_objected_to(sample, tmp_path, "10.0.0.77") == broken


def test_one_such_request_excuses_one_address(tmp_path):
    sample = Sample()
    sample.provision(7, {"vm": "x", "subnet": "local"}, "uncertain")
    sample.export["ips"] += [f"local,10.0.0.{n},,,false,unknown,unconfirmed," for n in (77, 78)]
    assert is_objected_to(sample, tmp_path, "10.0.0.7")
