"""An address in a config file is never dialled once a replica has been removed from it, although another is there."""

import pytest

from rollcall.client import Client
from rollcall.common.net.directory import Directory
from rollcall.model.replicas import Addresses
from rollcall.model.signed import Admission, Removal, sign
from rollcall.replica.server import layout
from tests.outsider.small_cloud import CONTROL


@pytest.mark.xfail(not CONTROL, strict=True, raises=AssertionError, reason="journal/bugs/moved-back-unheard.md")
def test_one_that_was_away_while_the_replicas_moved_back_tries_the_addresses_in_its_config_file(tmp_path):
    """It heard of the move to spare machines. Only in the control has it heard of the move back."""
    site = layout.init(tmp_path / "site")
    heard = [Admission(3 + n, Addresses.on(f"spare-{n}")) for n in range(3)]
    heard += [Removal(n, addresses) for n, addresses in enumerate(site.replicas)]
    heard += [Admission(6 + n, addresses) for n, addresses in enumerate(site.replicas)] * CONTROL
    credentials = site.client_config().parent / "credentials"
    Directory(credentials).learn([sign(document, site.authority.operator_key) for document in heard])
    with Client.from_file(site.client_config()) as client:
        assert site.replicas[0].api in client.config.servers
