"""Dumps as backup jobs keep them."""

import bz2
import gzip
import lzma

import pytest
import zstandard

from rollcall.backup import read_backup
from rollcall.model.errors import BadInput
from tests.export.sample import tar
from tests.openstack.samples import CLOSING, OPENING
from tests.openstack.test_convert import table, whole


def dump(tables):
    return (OPENING + whole(tables) + CLOSING).encode()


NOVA = dump(table("instances", "deleted vm_state uuid host", "(0,'active','web','hv1')"))
NEUTRON = dump(table("ipallocations", "network_id ip_address port_id", "('n','10.0.0.5','')"))
ASIDE = {"db.list": b"nova\nneutron\n", "grants.sql": b"GRANT ALL ON `nova`.* TO `nova`@`%`;\n", "._nova.sql": b"\0\5"}
ARCHIVE = tar({"./nova.sql": NOVA, **ASIDE, "neutron.sql.xz": lzma.compress(NEUTRON)})
COMPRESSORS = [gzip.compress, bz2.compress, lzma.compress, zstandard.compress]


def read(tmp_path, data, name="nightly"):
    (tmp_path / name).write_bytes(data)
    rows = read_backup([tmp_path]).rows
    return rows["vms"], rows["ips"]


@pytest.mark.parametrize("compress", COMPRESSORS)
def test_a_compressed_dump_is_read_to_its_end(tmp_path, compress):
    packed = compress(b"USE `nova`;\n" + NOVA) + compress(b"USE `neutron`;\n" + NEUTRON)
    assert read(tmp_path, packed) == (1, 1)
    with pytest.raises(BadInput):
        read(tmp_path, packed[:-1], "nightly")


@pytest.mark.parametrize("compress", [bytes, *COMPRESSORS])
def test_every_dump_in_an_archive_is_read(tmp_path, compress):
    assert read(tmp_path, compress(ARCHIVE)) == (1, 1)


def test_an_archive_that_is_cut_off_or_damaged_between_members_is_refused(tmp_path):
    last = ARCHIVE.index(b"neutron.sql.xz")
    for data in [
        *(ARCHIVE[:size] for size in range(512, last + 1025, 256)),
        ARCHIVE.replace(b"neutron.sql", b"damaged.sql"),
    ]:
        with pytest.raises(BadInput):
            read(tmp_path, data)


@pytest.mark.parametrize(
    ("member", "cause"),
    [
        ({"cell2.sql": b""}, "cell2.sql does not begin"),
        ({"cell2": b"CREATE TABLE `instances` (\n"}, "cell2 does not begin"),
        ({"cell2.sql.gpg": b"\x85\0\1"}, "cell2.sql.gpg does not begin"),
        ({"cell2.sql": NOVA[:-40]}, "cell2.sql is cut off"),
        ({"epoch.txt": b"7"}, "an archive with epoch.txt"),
    ],
)
def test_no_member_that_may_matter_is_passed_over(tmp_path, member, cause):
    with pytest.raises(BadInput, match=cause):
        read(tmp_path, tar({"nova.sql": NOVA} | member))


@pytest.mark.parametrize(
    ("name", "data"),
    [("full.xbs.gz", gzip.compress(b"XBSTCK01\0P")), ("full.tar", tar({"./ibdata1": b"\0"})), ("ibdata1", b"\0")],
    ids=["stream", "archive", "folder"],
)
def test_a_physical_backup_is_named_with_the_way_to_a_dump(tmp_path, name, data):
    with pytest.raises(BadInput, match="mariadb-backup") as refusal:
        read(tmp_path, data, name)
    assert "rollcall backup dump" in refusal.value.next_step
