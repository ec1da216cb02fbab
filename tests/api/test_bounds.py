"""Nothing that could stop a replica reaches the log."""

import msgspec
import pytest

from rollcall.common.config import split_address
from rollcall.model import requests
from rollcall.model.errors import BadInput
from rollcall.replica.api.checked import MAX_NAMED, check_form

(WHAT,) = (field for field in msgspec.inspect.type_info(requests.Decision).fields if field.name == "what")
LISTS = [
    (act, field.name)
    for act in WHAT.type.types
    for field in act.fields
    if isinstance(field.type, msgspec.inspect.ListType) and field.type.max_length is None
]


@pytest.mark.parametrize(("act", "name"), LISTS, ids=[f"{act.tag}.{name}" for act, name in LISTS])
def test_every_list_of_every_decision_has_a_bound(act, name):
    fields = {field.name: "x" for field in act.fields if field.required} | {name: ["x"] * (MAX_NAMED + 1)}
    with pytest.raises(BadInput, match="may name"):
        check_form(act.cls(**fields))


def test_addresses_have_a_lower_one():
    check_form(requests.Release(subnet="s", ips=["10.0.0.1"] * 10_000))
    with pytest.raises(BadInput, match="may name 10,000 ips"):
        check_form(requests.Release(subnet="s", ips=["10.0.0.1"] * 10_001))


@pytest.mark.parametrize("host", [".localhost", "db..example", "x" * 64 + ".example", "a\0b", "a b", "[]", "a/b"])
def test_a_name_that_cannot_be_looked_up_is_refused_and_counts_as_unreachable(host):
    with pytest.raises(BadInput) as refusal:
        split_address(f"{host}:7400")
    assert isinstance(refusal.value, OSError)


@pytest.mark.parametrize("host", ["db_1.example.", "bücher.example", "10.0.0.1", "[fe80::1%eth0]"])
def test_other_names_pass(host):
    assert split_address(f"{host}:7400") == (host.strip("[]"), 7400)
