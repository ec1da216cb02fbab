"""The report, from a real ledger's export, diff and queue."""

import html
import io
import re

import pytest

from rollcall.cli import recovery_report as report
from rollcall.model import requests, views
from rollcall.model.errors import BadInput, Unavailable
from rollcall.replica.queries import diff, handback, losses, queue, recovery, status
from rollcall.replica.queries.scopes import Scopes
from rollcall.replica.store import archive
from tests.api.scripted import replicas
from tests.ledger.desk import Desk, host_row, merged, rows, scope_counts

__all__ = ["replicas"]

NASTY = "<script>alert(1)</script>"


def vms(*fields):
    return rows(vms=[{"name": "n", "project": "shop", "power": "running"} | each for each in fields])


@pytest.fixture
def desk():
    old = {"vm": "old", "host": "a"}
    hidden = {"vm": "hidden", "host": "dark", "name": NASTY}
    desk = Desk(merged(rows(hosts=[host_row("a"), host_row("dark", "r2")]), vms(old | {"labels": "x=y"}, hidden)))
    desk.join("a", vms(old, {"vm": "new", "host": "a", "name": ""}))
    desk.settle()
    return desk


@pytest.fixture
def client(replicas, desk):
    return serving(replicas, desk)


def serving(replicas, desk):
    world, exported = desk.world, io.BytesIO()
    archive.write(world, exported)

    async def audit(kind, *_):
        refused = views.AuditRecord(
            index=1, at=1, kind="refused-command", who="zombie", what="stop", why="old", count=3
        )
        decided = views.AuditRecord(index=2, at=1, kind="decision", who="me", what="Attested", why=NASTY + "\u202e")
        return [decided] if kind == "decision" else [refused, refused]

    for service in replicas.services:
        service.chunks = [exported.getvalue()]
    replicas.script(
        status=status.status(world, replicas.services[0].replica(), False, scope_counts(world)),
        scopes=Scopes(world).all(),
        queue=queue.queue(world),
        diff=diff.since_the_backup(world, "", 0),
        losses=losses.of_the_retired(world),
        audit=audit,
        recovery=recovery.recovery(world),
        handback=handback.progress(world),
    )
    return replicas.client("read")


def sections(path):
    parts = re.split(r'<h2 id="(\w+)">', path.read_text())[1:]
    texts = (" ".join(html.unescape(re.sub(r"<[^>]*>", " ", part)).split()) for part in parts[1::2])
    return dict(zip(parts[::2], texts, strict=True))


def test_each_section_counts_what_the_ledger_holds(client, tmp_path):
    report.write(client, tmp_path / "r.html")
    found = sections(tmp_path / "r.html")
    assert "VMs 2 · · 1 3" in found["found"]
    assert "shop VMs 1 · · 1 Volumes · · · · Addresses · · · ·" in found["changed"]
    assert f"shop {NASTY} hidden dark unconfirmed" in found["unknown"]
    assert "VMs 1 · labels on 1" in found["backup"]
    assert "VMs newer than the backup: 1. It cannot supply their labels." in found["lost"]
    assert "Live VMs with no name: 1." in found["lost"] and "Hosts that do not report: 1." in found["lost"]
    assert f"me Attested {NASTY}\\u202e" in found["decided"] and "zombie old 6" in found["decided"]
    assert "Rack r2" in found["decided"]
    assert not re.search(r'<script|<link|<img|url\(|href="[^#]', (tmp_path / "r.html").read_text())


def test_the_loss_of_retired_hosts_is_stated_apart_from_deletions(replicas, desk, tmp_path):
    desk.report("a", removed=vms({"vm": "old", "host": "a"}), why="deleted")
    desk.decide(requests.Retire(hosts=["dark"]))
    desk.roll_call()
    report.write(serving(replicas, desk), out := tmp_path / "r.html")
    found = sections(out)
    assert "<b>1</b>of 2 hosts report, and 1 retired" in out.read_text() and "<script" not in out.read_text()
    assert "Created Changed Gone Lost Unknown VMs 1 · 1 1 ·" in found["changed"]
    assert f"shop {NASTY} hidden dark" in found["retired"] and "1 never reported" in found["retired"]


def test_only_an_earlier_report_is_replaced_and_only_by_a_whole_one(client, replicas, tmp_path):
    (other := tmp_path / "notes.html").write_text("<!doctype html>\n<p>mine")
    with pytest.raises(BadInput):
        report.write(client, other)
    assert other.read_text().endswith("mine")
    for _ in range(2):
        report.write(client, out := tmp_path / "r.html")
    whole = out.read_bytes()
    for service in replicas.services:
        service.chunks = [service.chunks[0][:-20]]
    with pytest.raises(Unavailable):
        report.write(client, out)
    assert out.read_bytes() == whole
