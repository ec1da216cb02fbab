"""A SQLite export should be replaced just when a folder would be."""

import pytest

from tests.outsider.cloud import Cloud
from tests.outsider.estate import write_tables
from tests.outsider.small_cloud import SUBNET, guest, in_backup, rebuilt, setting_up

pytestmark = pytest.mark.parametrize("format", ["csv", "sqlite"])
OLD = guest("old", "a", "10.1.0.2")


def test_a_store_that_sees_less_does_not_replace_it(tmp_path_factory, format):
    export = "export", "--format", format, "--out", tmp_path_factory.mktemp("exports") / "out"
    for others, code in (({"b": ("hypervisor", guest("new", "b", "10.1.0.3"))}, 0), ({}, 3)):
        with Cloud(tmp_path_factory.mktemp("store")) as cloud:
            with setting_up():
                cloud.start(*cloud.replicas)
                cloud.add_agents({"a": ("hypervisor", OLD)} | others)
                cloud.rebuild({"subnets": [SUBNET]} | in_backup(OLD), "--observe")
            cloud.cli(*export, codes=(code,))


def test_its_own_store_replaces_it(tmp_path, format):
    export = "export", "--format", format, "--out", "out"
    with rebuilt(tmp_path, {"a": ("hypervisor", {})}, {"subnets": [SUBNET]} | in_backup(OLD)) as cloud:
        with setting_up():
            cloud.cli(*export)
            write_tables(tmp_path / "newer", {"hosts": cloud.hosts, "subnets": [SUBNET]})
            cloud.cli("rebuild", "--backup", "newer", "--replace-backup", "--trust-backup")
            cloud.advance()
        cloud.cli(*export)
