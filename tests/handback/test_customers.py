"""What each customer is told."""

import msgspec
import pytest

from rollcall.cli.recovery_report import customers
from rollcall.client.plans import PlanFile
from rollcall.model import requests
from rollcall.model.protocol.agent import Outcome
from rollcall.replica.formats.conversion import Conversion
from rollcall.replica.queries import plans
from rollcall.replica.queries.accounts import accounts
from tests.formats.test_formats import finish
from tests.formats.test_histories import HISTORIES
from tests.handback.incident import SUBNET
from tests.ledger import test_grounds
from tests.ledger.desk import KEY, Desk, host_row, new_id, rows
from tests.sim.truth import merged


def guest(name, host, project, ip="", volume=""):
    return rows(
        vms=[{"vm": name, "host": host, "name": f"{project}-name", "project": project, "power": "running"}],
        ports=[{"port": f"{name}-port", "host": host, "vm": name}],
        ips=[{"subnet": "s", "ip": ip, "port": f"{name}-port", "host": host}] if ip else [],
        attachments=[{"volume": volume, "vm": name, "host": host}] if volume else [],
    )


def cloud(backup, a=(), b=()):
    desk = Desk(merged(rows(hosts=[host_row("a"), host_row("b")], subnets=[SUBNET]), *backup))
    desk.join("a", *a)
    desk.join("b", *b)
    desk.settle()
    return desk


def send(desk, host, goal, vm, **terms):
    plan = PlanFile(plan=plans.draft(desk.world, requests.Goal(goal=goal, ref=requests.Ref(kind="vm", id=vm), **terms)))
    plan.approve(KEY, 1e12)
    desk.decide(requests.Apply(approvals=plan.approvals))
    desk.run(1, obey=False)
    return desk.source(host).tasks[0].order


def account(desk, project):
    (own,) = accounts(desk.world, project).accounts
    assert own in accounts(desk.world).accounts or not (own.deeds or own.changes)
    return own


def deeds(desk, project):
    return [(each.action, each.id, each.host, each.detail, each.certain) for each in account(desk, project).deeds]


def test_a_deleted_running_copy_is_listed_although_the_vm_is_as_in_the_backup():
    desk = cloud([guest("web", "a", "acme")], [guest("web", "a", "acme")], [guest("web", "b", "acme")])
    send(desk, "b", "resolve", "web", keep="a")
    for _ in ("stop", "delete"):
        test_grounds.finish(desk, "b")
        test_grounds.answer(desk)
    desk.run(3)
    desk.restart()
    assert deeds(desk, "acme") == [("stop", "web", "b", "running", True), ("delete", "web", "b", "stopped", True)]
    assert not account(desk, "acme").changes


def test_a_step_with_no_outcome_is_listed_as_such_under_the_backups_owner():
    desk = cloud([guest("web", "a", "acme")], [guest("web", "a", "")])
    send(desk, "a", "stop", "web")
    desk.cut("a")
    assert deeds(desk, "acme") == [("stop", "web", "a", "running", False)]
    desk.decide(requests.Retire(hosts=["a"]))
    assert not desk.state.plans.running and deeds(desk, "acme") == [("stop", "web", "a", "running", False)]


def test_a_refused_step_is_not_listed():
    desk = cloud([], [guest("web", "a", "acme")])
    desk.report("a", outcomes=[Outcome(send(desk, "a", "stop", "web").id, False, "no")])
    assert not deeds(desk, "acme")


def test_a_vm_that_we_made_is_listed():
    desk = cloud([])
    made = desk.provision("new", project="acme")
    assert deeds(desk, "acme") == [("create", new_id("new"), made.host, made.ip, True)] and not deeds(desk, "bolt")


VOLUME = rows(volumes=[{"volume": "bolt-disk", "host": "a", "project": "bolt"}])
MOVED_PORT = rows(ports=[{"port": "card", "host": "a", "vm": name} for name in ("acme-vm", "bolt-vm")])["ports"]
BOTH = [guest("acme-vm", "a", "acme"), guest("bolt-vm", "a", "bolt")]
WITH_ADDRESS = [guest("acme-vm", "a", "acme", "10.0.0.5"), guest("bolt-vm", "a", "bolt", "10.0.0.5")]


@pytest.mark.parametrize(
    ("backup", "live", "kind", "told"),
    [
        (WITH_ADDRESS[:1], WITH_ADDRESS[1:], "ip", ["gone", "created"]),
        ([], WITH_ADDRESS, "ip", ["unknown", "unknown"]),
        ([guest("vm", "a", "acme")], [guest("vm", "a", "bolt")], "vm", ["gone", "created"]),
        ([*BOTH, {"ports": MOVED_PORT[:1]}], [*BOTH, {"ports": MOVED_PORT[1:]}], "port", ["gone", "created"]),
        ([VOLUME], [VOLUME, guest("acme-vm", "a", "acme", volume="bolt-disk")], "attachment", ["created", "created"]),
    ],
)
def test_each_of_two_customers_hears_only_its_own_side(backup, live, kind, told):
    desk = cloud(backup, live)
    for project, other, change in zip(("acme", "bolt"), ("bolt", "acme"), told, strict=True):
        own = account(desk, project)
        assert [each.change for each in own.changes if each.kind == kind] == [change]
        assert other not in msgspec.json.encode(own).decode()


def test_a_projects_name_stays_text_in_the_page_and_in_the_files_name(tmp_path):
    names = ["../<script>", "Acme", "acme", "x" * 900]
    desk = cloud([], [guest(f"vm{number}", "a", name) for number, name in enumerate(names)])
    customers.write_all(accounts(desk.world), tmp_path / "out")
    pages = [path for path in tmp_path.rglob("*") if path.is_file()]
    assert len({path.name.lower() for path in pages}) == 4 and {path.parent.name for path in pages} == {"out"}
    assert not any("<script>" in path.read_text() for path in pages)


def test_what_an_earlier_release_did_is_said_to_be_missing(tmp_path):
    cut = []
    for history in HISTORIES:
        (tmp_path / "snapshot").write_bytes(history.snapshots[max(history.snapshots)])
        (conversion := Conversion()).takes_snapshot(str(tmp_path / "snapshot"))
        conversion.takes_entry(history.cold)
        if (world := finish(conversion)).state.requests.created:
            cut.append(accounts(world).deeds_dropped)
    assert cut and all(cut)
