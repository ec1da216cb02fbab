"""No file, row or id of a backup is dropped or changed in silence."""

import re

import pytest

from rollcall.backup import read_backup, read_rows
from rollcall.model.errors import BadInput
from rollcall.model.tables import unpack_attributes
from tests.backup.test_files import column, save


@pytest.mark.parametrize(
    "text",
    ["compute-7\nhost\nhv-1\n", "compute-7,,,,\nhost,kind,rack,vcpus,ram_mb\n", "compute-7,r1\nhost,rack,kind\n"],
    ids=["one-column", "sparse", "narrow"],
)
def test_a_row_above_the_header_is_refused(tmp_path, text):
    with pytest.raises(BadInput, match="line 1: this looks like a row"):
        read_rows(save(tmp_path, hosts=text) / "hosts.csv", "hosts")


@pytest.mark.parametrize(
    "text",
    [
        'note, ip, subnet\n"two\nlines", 10.0.0.8, front\nvip, 10.0.0.9, front\n',
        'ip, subnet, note\n10.0.0.8, front, "a,b"\n10.0.0.9, front, "two\nlines"\n',
        "ip, subnet\n10.0.0.8,front\n10.0.0.9, front\n",
        "ip,subnet\n10.0.0.8, front\n10.0.0.9, front\n",
    ],
    ids=["line-break", "delimiter", "some-rows", "rows-only"],
)
def test_the_space_after_a_delimiter_is_no_part_of_an_id(tmp_path, text):
    assert column(save(tmp_path, ips=text), "ips", "subnet") == ["front", "front"]


def test_a_total_of_counts_with_a_point_is_no_host(tmp_path):
    assert column(save(tmp_path, hosts="host,vcpus\na,4.0\nb,\nc,8\nTotal,12.0\n"), "hosts", "host") == ["a", "b", "c"]


def test_a_table_for_spreadsheets_is_refused_even_alone(tmp_path):
    (save(tmp_path, vms="vm\n'@web\n") / "for-spreadsheets.txt").touch()
    with pytest.raises(BadInput, match="for spreadsheets"):
        read_backup([tmp_path / "vms.csv"])


@pytest.mark.parametrize("name", ["ips (2).csv", "addresses.csv"])
def test_a_file_that_would_not_be_read_is_refused(tmp_path, name):
    (save(tmp_path, vms="vm\nweb\n") / "README.md").touch()
    assert "not read: README.md" in read_backup([tmp_path]).notes
    (tmp_path / name).write_text("subnet,ip\nfront,10.0.0.9\n")
    with pytest.raises(BadInput, match=re.escape(name)):
        read_backup([tmp_path])


@pytest.mark.parametrize("header", ["Held For,BackendID", "held-for,backend id"])
def test_a_further_column_with_a_meaning_may_be_spelled_in_any_way(tmp_path, header):
    (row,) = read_rows(save(tmp_path, volumes=f"volume,{header}\nv,vm,image\n") / "volumes.csv", "volumes")
    assert unpack_attributes(row[-1]) == {"held_for": "vm", "backend_id": "image"}


def test_a_gateway_that_is_no_address_is_refused(tmp_path):
    text = "subnet,cidr,gateway_ip\na,10.0.0.0/24,None\nb,10.1.0.0/24,10.1.0.1/24\nc,10.2.0.0/24,10.2.0.1.\n"
    with pytest.raises(BadInput, match="line 4: gateway_ip"):
        read_backup([save(tmp_path, subnets=text)])


@pytest.mark.parametrize(
    ("header", "cells", "gateways", "pools"),
    [
        ("gateway,allocation_pool", "10.0.0.1,10.0.0.5-10.0.0.9", "10.0.0.1", "10.0.0.5-10.0.0.9"),
        ("gw_ip_address,ipv4_pool", "10.0.0.1,10.0.0.5-10.0.0.9", "10.0.0.1", "10.0.0.5-10.0.0.9"),
        ("Default GW,Pool", "10.0.0.1/24,10.0.0.5 - 10.0.0.9", "10.0.0.1", "10.0.0.5-10.0.0.9"),
        ("gateway_ip,gateway,router6", "10.0.0.1,10.0.0.2;10.0.0.1,fd00::1", "10.0.0.1 10.0.0.2 fd00::1", ""),
        ("pool1,pool2", "10.0.0.5-10.0.0.6,10.0.0.8-10.0.0.9", "", "10.0.0.5-10.0.0.6 10.0.0.8-10.0.0.9"),
        ("allocation_pools,pool_start", "10.0.0.5-10.0.0.6,10.0.0.5", "", "10.0.0.5-10.0.0.6"),
        ("gateway_id,gateway_mac,pool,subnetpool", "gw-17,02:00:00:00:00:01,prod-1,10.0.0.0/8", "", ""),
    ],
)
def test_gateways_and_pools_count_under_other_names(tmp_path, header, cells, gateways, pools):
    text = f"subnet,cidr,{header}\ns,10.0.0.0/24,{cells}\n"
    (row,) = read_rows(save(tmp_path, subnets=text) / "subnets.csv", "subnets")
    found = unpack_attributes(row[-1])
    assert (found.get("gateway_ip", ""), found.get("allocation_pools", "")) == (gateways, pools)
    assert found[header.rpartition(",")[2]] == cells.rpartition(",")[2]


@pytest.mark.parametrize(
    ("name", "cell"), [("gateway", "10.0.0.1."), ("allocation_pool", "10.0.0.5-9"), ("pool_start", "10.0.0.5")]
)
def test_such_a_column_is_refused_if_it_cannot_be_read(tmp_path, name, cell):
    with pytest.raises(BadInput, match=f"line 3: {name}"):
        read_backup([save(tmp_path, subnets=f"subnet,cidr,{name}\na,10.1.0.0/24,\nb,10.0.0.0/24,{cell}\n")])
