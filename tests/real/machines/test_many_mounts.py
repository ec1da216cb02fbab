"""A scan's work is counted, and a real agent must then report every VM. See journal/bugs/many-mounts.md."""

import json
import sys

import pytest

from tests.machines.samples import Guest, some_uuid
from tests.real.machines.cluster import Site
from tests.real.machines.guests import virsh
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_disks_by_other_names import file_disk
from tests.real.machines.test_file_servers import MOUNT, mounted
from tests.real.machines.test_plain_libvirt import roll_call, state

__all__ = ["mounted"]
GUESTS, MOUNTS = [Guest(number) for number in range(100)], 800
LOOK = """
import collections, json, pathlib, sys, tempfile
from rollcall.agent.machines.hypervisor import disks, file_servers, leftovers, watch

file_servers._ANSWER_WITHIN_S = 600
watched = watch.Watch("qemu:///system", leftovers.Leftovers(pathlib.Path(tempfile.mkdtemp())))
counts = collections.Counter()


def on_event(event, arguments):
    if event == "subprocess.Popen":
        counts["processes"] += 1
    elif event == "open" and str(arguments[0]).endswith(("/mountinfo", "/mounts")):
        counts["tables"] += 1


def on_call(frame, event, _):
    counts["calls"] += frame.f_code.co_filename == disks.__file__


sys.addaudithook(on_event)
sys.setprofile(on_call)
look = watched._look(file_servers.FileServers(600))
sys.setprofile(None)
counts["bases"] = sum(disk.is_template for domain in look.domains for disk in domain.further_disks)
print(json.dumps(counts))
"""


@pytest.mark.usefixtures("mounted")
def test_unrelated_mounts_and_many_headers_add_little_to_a_scan(hv1):
    hv1.run("qemu-img", "create", "-f", "qcow2", template := f"{MOUNT}/template", "1G")
    hv1.run("qemu-img", "create", "-f", "qcow2", "-b", template, "-F", "qcow2", f"{MOUNT}/clone", "1G")
    for guest in GUESTS:
        hv1.run("cp", f"{MOUNT}/clone", path := f"{MOUNT}/volume-{some_uuid(guest.number)}")
        virsh(hv1, "define", "/dev/stdin", input=guest.xml(version=None, interface="", disks=file_disk(path, "qcow2")))
    few = json.loads(hv1.run(sys.executable, "-c", LOOK))
    hv1.run("sh", "-ec", f"for i in $(seq {MOUNTS}); do mkdir -p /run/ns/$i; mount -t tmpfs ns /run/ns/$i; done")
    many = json.loads(hv1.run(sys.executable, "-c", LOOK))
    assert (many["bases"], many["processes"], many["tables"]) == (len(GUESTS), 1, 2)
    assert many["calls"] - few["calls"] < MOUNTS * len(GUESTS)  # None is made for each mount and each VM.
    with Site({hv1: hypervisor()}) as site:
        roll_call(site)
        assert state(site, "vm", GUESTS[0].vm) == "live"
        assert {guest.vm for guest in GUESTS} <= set(site.run("list", "vm", "--state", "live").split())
