"""A one-node Ceph cluster in memory, without authentication. Every node sees its /etc/ceph/ceph.conf."""

import tempfile
import uuid
from pathlib import Path

from tests.real.lab.nodes import wait_for

CONF = """
[global]
fsid = {fsid}
mon host = [v2:{address}:3300,v1:{address}:6789]
auth cluster required = none
auth service required = none
auth client required = none
osd objectstore = memstore
memstore device bytes = 107374182400
osd pool default size = 1
osd pool default pg autoscale mode = off
osd crush chooseleaf type = 0
mon allow pool size one = true
mon data avail crit = 0
run dir = {folder}
log file = /dev/null
mon cluster log file = /dev/null
crash dir = {folder}
mon data = {folder}/mon
osd data = {folder}/osd
mgr data = {folder}/mgr

[osd]
public addr = {address}
"""


def start_ceph(node, pool="volumes"):
    folder, fsid = Path(tempfile.mkdtemp(prefix="ceph", dir=node.folder)), uuid.uuid4()
    for part in ("mon", "osd", "mgr"):
        (folder / part).mkdir()
    node.path("/etc/ceph/ceph.conf").write_text(CONF.format(fsid=fsid, address=node.address, folder=folder))
    addresses = f"[v2:{node.address}:3300,v1:{node.address}:6789]"
    node.run("monmaptool", "--create", "--fsid", fsid, "--addv", "a", addresses, folder / "monmap")
    node.run("ceph-mon", "-i", "a", "--mkfs", "--monmap", folder / "monmap")
    node.start("ceph-mon", "ceph-mon", "-f", "-i", "a")
    wait_for("Ceph's monitor", lambda: ceph(node, "osd", "stat"))
    ceph(node, "osd", "create")
    node.run("ceph-osd", "-i", "0", "--mkfs")
    node.start("ceph-osd", "ceph-osd", "-f", "-i", "0")
    node.start("ceph-mgr", "ceph-mgr", "-f", "-i", "a")
    ceph(node, "osd", "pool", "create", pool, "8")
    node.run("rbd", "pool", "init", pool)


def ceph(node, *arguments):
    return node.run("/usr/bin/python3", "/usr/bin/ceph", *arguments)
