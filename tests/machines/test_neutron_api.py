"""neutron's API is found inside a web server. A copy of `cat` plays each process, and none is signalled."""

import shutil
import subprocess

import pytest

from rollcall.agent.machines.legacy import DAEMONS, Legacy
from rollcall.agent.machines.neutron_api import is_neutron_api
from rollcall.agent.machines.processes import Process
from rollcall.model.machine import REPORT_FORMAT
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
    assert Legacy(DAEMONS["switch"]).survey() == (["neutron-api", "neutron-ovn-maintenance-worker"], [])


def test_a_controller_reports_only_itself(machine):
    whole = machine({"type": "daemons"}).scan().whole
    assert [table for table in whole if whole[table]] == ["hosts"]
    assert one(whole, "hosts", report_format=REPORT_FORMAT)
