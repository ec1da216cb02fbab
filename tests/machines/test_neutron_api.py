"""neutron's API is found inside a web server. A copy of `cat` plays each process, and none is signalled."""

import shutil
import subprocess

import pytest

from rollcall.agent.machines.legacy import DAEMONS, Legacy
from rollcall.agent.machines.neutron_api import is_neutron_api
from rollcall.agent.machines.processes import Process
from rollcall.model.machine import REPORT_FORMAT, ActionFailed
from tests.machines.samples import one


@pytest.fixture
def start(tmp_path):
    def start(program, title):
        """Its true title is neutral, or other tests' agents on this machine would find it."""
        shutil.copy(shutil.which("cat"), tmp_path / program)
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        started.append(child := subprocess.Popen(["sample"], executable=tmp_path / program, cwd=tmp_path, **pipes))
        child.stdin.write(b"\n")
        child.stdin.flush()
        child.stdout.readline()
        return Process(child.pid, [title])

    started = []
    yield start
    for child in started:
        child.communicate()


@pytest.mark.parametrize(
    ("program", "title", "ini", "is_found"),
    [
        ("uwsgi", "uwsgi --module neutron.wsgi.api:application", "", True),
        ("uwsgi", "neutron-apiuWSGI worker 1", "", True),
        ("uwsgi_python311", "uwsgi_python311 --ini api.ini", "wsgi-file = /usr/bin/neutron-api", True),
        ("uwsgi", "uwsgi --ini=api.ini:main", "module = neutron.wsgi.api:application", True),
        ("uwsgi", "uwsgi api.ini", "# As for neutron.\nmodule = nova.wsgi.osapi_compute:application", False),
        ("uwsgi", "uwsgi --ini missing.ini", "", False),
        ("apache2", "(wsgi:neutron-s -k start", "", True),
        ("httpd", "neutron_wsgi    -DFOREGROUND", "", True),
        ("apache2", "/usr/sbin/apache2 -k start", "", False),
        ("less", "less /etc/neutron/neutron-api-uwsgi.ini", "", False),
    ],
)
def test_it_is_known_by_its_title_or_its_file(start, tmp_path, program, title, ini, is_found):
    (tmp_path / "api.ini").write_text(f"[uwsgi]\n{ini}\n")
    assert is_neutron_api(start(program, title)) == is_found


def test_every_agent_looks_for_it_and_for_its_workers(start, monkeypatch):
    worker = "neutron-ovn-maintenance-worker: maintenance worker (x)"
    found = [start("uwsgi", "uwsgi --module neutron.wsgi.api"), start("python3", worker)]
    monkeypatch.setattr("rollcall.agent.machines.processes.everywhere", lambda wanted: found)
    assert Legacy(DAEMONS["switch"]).survey()[:2] == (["neutron-api", "neutron-ovn-maintenance-worker"], [])


MOUNT = "<VirtualHost *:9696>\n  WSGIScriptAlias / /usr/bin/neutron-api\n</VirtualHost>"


@pytest.fixture
def apache(start, tmp_path, monkeypatch):
    def apache(site, include="sites-enabled/*.conf", below=()):
        (tmp_path / "sites-enabled").mkdir()
        (tmp_path / "sites-enabled/api.conf").write_text(site)
        (tmp_path / "main.conf").write_text(f'ServerRoot "{tmp_path}"\nInclude main.conf\nIncludeOptional {include}\n')
        main = Process(start("apache2", "").pid, ["/usr/sbin/apache2", "-f", str(tmp_path / "main.conf")])
        found = [main, *(start("httpd", title) for title in below)]
        monkeypatch.setattr("rollcall.agent.machines.processes.everywhere", lambda wanted: found)
        monkeypatch.setattr("rollcall.agent.machines.processes.ancestors", lambda pid: [main.pid] * (pid != main.pid))
        monkeypatch.setattr("rollcall.agent.machines.legacy._signal", lambda *each: signalled.append(each))
        return Legacy(DAEMONS["switch"])

    signalled = []
    yield apache
    assert not signalled


@pytest.mark.parametrize("include", ["sites-enabled/*.conf", '"sites-enabled/"'])
def test_an_apache_that_runs_it_unmarked_is_neither_fenced_nor_held(apache, include):
    """Its workers may serve keystone too."""
    legacy = apache(MOUNT, include)
    assert legacy.survey()[:2] == (["neutron-api"], [])
    with pytest.raises(ActionFailed, match="stop it"):
        legacy.hold()


@pytest.mark.parametrize(
    "site",
    [
        "# WSGIScriptAlias / /usr/bin/neutron-api",
        "WSGIScriptAlias /neutron-help /usr/bin/keystone-wsgi-public",
        "ProxyPass /networking unix:/run/uwsgi/neutron-api.socket|uwsgi://neutron-api",
    ],
    ids=["comment", "another", "proxy"],
)
def test_an_apache_that_only_mentions_it_is_left_alone(apache, site):
    assert apache(site).survey()[:2] == ([], [])


def test_so_is_one_whose_process_for_it_is_known_and_held(apache, monkeypatch):
    legacy = apache(MOUNT, below=["(wsgi:neutron-s -k start"])
    monkeypatch.setattr("rollcall.agent.machines.processes.is_stopped", lambda pid: True)
    assert legacy.survey()[:2] == ([], ["neutron-api"])


def test_a_controller_reports_only_itself(machine):
    whole = machine({"type": "daemons"}).scan().whole
    assert [table for table in whole if whole[table]] == ["hosts"]
    assert one(whole, "hosts", report_format=REPORT_FORMAT)
