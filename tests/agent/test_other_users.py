"""Installations of one host hear of each other's generations, also under different users."""

import os
import stat

import pytest

from rollcall.agent import kernel_copy, other_users
from rollcall.common.net import pki
from rollcall.model.signed import Generation, sign

NOBODY = 65534
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="it gives files to another user")


@pytest.fixture
def run(tmp_path, monkeypatch):
    (place := tmp_path / "run").mkdir()
    monkeypatch.setattr(kernel_copy, "PLACES", [place])
    return place


def installed(credentials, authority, host="hv"):
    authority.issue(credentials, "agent", host)
    (found := kernel_copy.find(credentials)).join(host, "libvirt")
    return found


def obeyed_by_another_user(run, uid, authority, host="hv"):
    """Returns the generation, and the file in which that user has left it."""
    theirs, mask = installed(run.parent / "theirs", authority, host), os.umask(0o077)
    try:
        theirs.note(signed := sign(Generation(101, "new", 5), authority.operator_key), is_fresh=True)
    finally:
        os.umask(mask)
    theirs.leave()
    kernel_copy.folder_for(run.anchor, run).rename(run / "their own folder")
    folder = other_users.folder_in(run).rename(f"{other_users.folder_in(run)}1")
    (file,) = folder.iterdir()
    assert [stat.S_IMODE(each.stat().st_mode) for each in (folder, file)] == [0o755, 0o644]
    os.chown(file, uid, uid)
    return signed, file


@pytest.mark.parametrize("host", ["hv", "another"])
@pytest.mark.parametrize(
    ("uid", "is_same_site", "counts"), [(0, True, True), (0, False, True), (NOBODY, True, True), (NOBODY, False, False)]
)
def test_it_believes_root_and_its_own_sites_signature(run, uid, is_same_site, counts, host):
    site = pki.Authority.create()
    signed, _ = obeyed_by_another_user(run, uid, site if is_same_site else pki.Authority.create(), host)
    assert installed(run.parent / "ours", site).of_namesakes() == [signed] * (counts and host == "hv")


@pytest.mark.parametrize("spoil", [os.mkfifo, os.mkdir, lambda path: path.write_bytes(b"\xff" * 10**6)])
def test_whatever_else_a_user_leaves_there_is_passed_over(run, spoil):
    _, file = obeyed_by_another_user(run, NOBODY, site := pki.Authority.create())
    file.unlink()
    spoil(file)
    assert installed(run.parent / "ours", site).of_namesakes() == []
