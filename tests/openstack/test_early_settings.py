"""What the gate makes of neutron's settings, and what it refuses. tests/real has it at work."""

import pytest

from rollcall.model.errors import BadInput
from rollcall.openstack.early import gate, settings


def sections(**given):
    return lambda name: given.get(name, {})


def database(url, **options):
    return settings.database(sections(database={"connection": url, **options}, DEFAULT={"db_host": "galera"}))


def test_the_url_keeps_the_login_and_leaves_the_place_to_a_file():
    found = database("mysql+pymysql://neutron:a%40/b?$$@$db_host:3307/networks?charset=utf8&ssl_ca=/ca.pem")
    assert (found.user, found.password) == ("neutron", "a@/b?$")
    assert found.place == {"host": "galera", "port": "3307", "database": "networks", "ssl-ca": "/ca.pem"}
    assert found.url("/own") == "mysql+pymysql://neutron:a%40/b?$@/?charset=utf8&read_default_file=%2Fown"


def test_the_sites_own_option_file_and_parameters_are_kept(tmp_path):
    (file := tmp_path / "my.cnf").write_text('[site]\nssl\nssl_ca = "/ca.pem"\nhost = other\npassword = secret\n')
    options = f"read_default_file={file}&read_default_group=site"
    found = database("mysql+pymysql://neutron@[2001:db8::1]/neutron", connection_parameters=options)
    assert found.place == {"host": "2001:db8::1", "database": "neutron", "ssl-ca": "/ca.pem", "password": "secret"}
    assert found.password == "secret" and not found.query


def test_each_server_of_a_cluster_is_a_remote():
    found = settings.remotes(sections(ovn={"ovn_nb_connection": "tcp:a:1, tcp:[2001:db8::1]:2,unix:/run/nb.sock"}))
    assert [each.address for each in found] == [("a", 1), ("2001:db8::1", 2), "/run/nb.sock", ("127.0.0.1", 6642)]


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ({}, "no ovn_nb_connection"),
        ({"ovn_nb_connection": "ptcp:6641"}, "ptcp:6641"),
        ({"ovn_nb_connection": "ssl:a:1"}, "ovn_nb_ca_cert"),
        ({"ovn_nb_connection": "tcp:a:1", "ovsdb_probe_interval": "1m"}, "ovsdb_probe_interval"),
    ],
)
def test_an_unusable_way_to_ovn_is_named(options, words):
    with pytest.raises(BadInput, match=words):
        settings.remotes(sections(ovn=options))


def test_another_driver_is_refused_without_showing_the_password():
    with pytest.raises(BadInput, match="mysql\\+pymysql") as refusal:
        database("postgresql://neutron:secret@db/neutron")
    assert "secret" not in str(refusal.value)


def test_only_uwsgi_starts_early():
    with pytest.raises(BadInput, match="not uwsgi"):
        gate.run(["sh", "-c", "neutron-server"], sections(), print)
