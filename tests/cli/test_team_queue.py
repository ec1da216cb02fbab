"""A team works the queue from the command line, over a real ledger's answers."""

import csv
import json
import re
from pathlib import Path

import pytest

from rollcall.model.errors import Refused
from rollcall.model.requests import QueueQuery
from rollcall.replica.facts import entries
from rollcall.replica.queries import plans, queue
from tests.api import scripted
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.ledger.test_second_thoughts import cloud
from tests.sim.estates import changed
from tests.sim.truth import merged

IP = "10.0.0.5"


def owned(project, name, host, *power, **more):
    return changed(vm(name, host, *power, **more), "vms", name, project=project)


def serve(replicas, desk):
    def answering(query):
        async def answer(*arguments):
            return query(desk.world, *arguments)

        return answer

    async def decide(decision, who, **_):
        desk.commit(entries.Decide(who, decision))
        decided, problem = desk.state.operator.decided[decision.id]
        if problem:
            raise Refused(problem.message, code=problem.code)
        return decided

    desk.run(11)
    replicas.script(queue=answering(queue.queue), queue_page=answering(queue.page), draft=answering(plans.draft))
    replicas.script(decide=decide, status=answering(lambda world: scripted.status(index=world.state.index)))
    return desk


@pytest.fixture
def desk(replicas):
    """VM 007 runs twice, and two customers have one address. Only the backup knows whose `w` is."""
    a = merged(owned("acme", "007", "a"), owned("acme", "v", "a", ip=IP))
    b = merged(owned("acme", "007", "b"), vm("w", "b", ip=IP))
    return serve(replicas, cloud(owned("bolt", "w", "b"), a=a, b=b))


def export(cli, name="q.csv"):
    assert cli(f"queue --csv {name}").code == 0
    with open(name, encoding="utf-8-sig", newline="") as file:
        return {row["title"].split()[0]: row for row in csv.DictReader(file)}


def save(sheet, spell=lambda text: text, **dialect):
    with open("in.csv", "w", newline="") as file:
        (writer := csv.DictWriter(file, sheet["VM"], **dialect)).writeheader()
        writer.writerows(sheet.values())
    Path("in.csv").write_text(spell(Path("in.csv").read_text()))


def steps():
    return [(each["action"], each["host"]) for each in json.loads(Path("plan.json").read_text())["plan"]["steps"]]


def test_an_item_names_its_customers_and_keeps_its_key_and_its_assignee(cli, desk):
    (item,) = json.loads(cli("queue --project bolt --json").out)["items"]
    assert item["projects"] == ["acme", "bolt"]
    assert cli(f"assign {item['key']} --to ana").code == cli(f"assign {item['key']} --note waiting").code == 0
    desk.report("b", vm("x", "b", ip=IP))
    desk.restart()
    desk.run(11)
    for which in ("--assignee ana", f"--item {item['key']}"):
        shown = cli(f"queue {which}").out
        assert f"Item {item['key']} | Customers: acme, bolt | Assigned to ana | Note: waiting" in shown
        assert "1 to decide" in shown
    assert cli("assign q000000000000 --to ana").code == 3 and "Nothing to decide" in cli("queue --assignee bo").out


SAVED = {
    "as written": {},
    "semicolons": {"delimiter": ";", "spell": lambda text: f"\ufeffsep=;\n{text}"},
    "tabs": {"delimiter": "\t", "spell": lambda text: text.replace("\n", "\r")},
    "a title and empty rows": {"spell": lambda text: f"Our incident,,\n\n{text},,,\nChecked by Ana\n"},
    "capitals": {"spell": str.upper},
    "two files joined": {"spell": lambda text: f"{text}\ufeff{text}"},
}


@pytest.mark.parametrize("saved", SAVED)
def test_choices_in_a_spreadsheet_become_one_plan(cli, desk, saved):
    sheet = export(cli)
    sheet["VM"] |= {"keep": " b ", "how": "Remove", "title": "VM 7"}
    sheet["Address"]["keep"] = "A"
    save(sheet, **SAVED[saved])
    assert "To undo: rollcall plan link-up w-port --host b" in cli("plan choices in.csv").out
    assert sorted(steps()) == [("delete", "a"), ("link-down", "b"), ("stop", "a")]


CHANGES = {
    "the side to keep has stopped": lambda desk: desk.report(
        "a", {"vms": owned("acme", "007", "a", "stopped")["vms"]}, {"vms": owned("acme", "007", "a")["vms"]}
    ),
    "another side has its letter": lambda desk: desk.join("0", owned("acme", "007", "0")),
    "it is over": lambda desk: desk.report("a", removed=owned("acme", "007", "a"), why="deleted"),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_stale_row_is_refused(cli, desk, change):
    sheet = export(cli)
    sheet["VM"] |= {"keep": "a", "how": "remove"}
    sheet["Address"]["keep"] = "a"
    save(sheet)
    CHANGES[change](desk)
    desk.run(11)
    ran = cli("plan choices in.csv")
    assert ran.code == 3 and re.search(rf"line \d, {sheet['VM']['item']}", ran.err) and not Path("plan.json").exists()
    assert sheet["VM"]["item"] in cli("plan choices in.csv --skip-refused").err and steps() == [("link-down", "b")]


@pytest.mark.parametrize("cells", [{"keep": "hv-1"}, {"how": "remove"}, {"keep": "a", "how": "x"}, {"version": "1E+3"}])
def test_a_cell_that_makes_no_sense_is_named(cli, desk, cells):
    (sheet := export(cli))["VM"] |= cells
    save(sheet)
    ran = cli("plan choices in.csv")
    assert ran.code == 2 and "in.csv, line" in ran.err


def test_no_cell_is_a_formula_and_text_comes_back_as_it_was(cli, replicas):
    evil = '=HYPERLINK("x");=1+1'
    desk = serve(replicas, cloud(a=owned(evil, "v", "a"), b=owned(evil, "v", "b")))
    (sheet := export(cli))["VM"] |= {"assignee": "@ana", "note": "- waiting; +1 day"}
    save(sheet)
    assert cli("assign --csv in.csv").code == 0
    row = export(cli, "again.csv")["VM"]
    assert not [part for cell in row.values() for part in cell.split(";") if re.match(r'[\s"]*[=+@-]', part)]
    save({"VM": row | {"note": f"{row['note']}!"}})
    assert cli("assign --csv in.csv").code == 0 and cli("queue --csv again.csv").code == 2
    assert list(desk.state.operator.assigned.values()) == [("@ana", "- waiting; +1 day!")]


def test_an_old_file_does_not_undo_a_colleagues_assignment(cli, desk):
    sheet = export(cli)
    cli(f"assign {sheet['VM']['item']} --to ana")
    sheet["Address"]["assignee"] = "bo"
    save(sheet)
    assert cli("assign --csv in.csv").code == 0
    sheet["VM"]["assignee"] = "bo"
    save(sheet)
    assert "assigned since, to ana" in cli("assign --csv in.csv").err
    assert sorted(name for name, _ in desk.state.operator.assigned.values()) == ["ana", "bo"]


def test_a_removal_is_drafted_with_the_offer_of_a_way_back(cli, desk):
    shown = cli("resolve vm 007 --keep a").out
    assert "add --reversible. It would stop VM 007" in shown and "cannot undo: delete" in shown
    assert "To undo: rollcall plan start 007 --host b" in (told := cli("resolve vm 007 --keep a --reversible").out)
    assert "refused while any hypervisor is silent" in told


def test_a_long_approval_is_a_summary_by_customer_and_its_signature_covers_that(cli, replicas):
    def held(host, power):
        return merged(*(vm(f"v{n}", host, power) for n in range(62)))

    listed = (owned("acme" if n else "bolt", f"v{n}", "a") for n in range(62))
    serve(replicas, cloud(*listed, a=held("a", "running"), b=held("b", "stopped")))
    cli("plan conflicts stopped-duplicates")
    every, bolts = (cli(f"approve plan.json --show {only}").out for only in ("", "--project bolt"))
    assert (every.count("  vms: "), bolts.count("  vms: "), cli("apply plan.json").code) == (62, 1, 3)
    shown = cli(f"approve plan.json --count 62 --id {(id := every.split()[1].strip(','))}").out.splitlines()
    assert shown[1:3] == ["  acme: delete a stopped VM (61)", "  bolt: delete a stopped VM (1)"] and len(shown) < 10
    Path("plan.json").write_text(Path("plan.json").read_text().replace("bolt", "acme"))
    assert "changed after" in cli("apply plan.json").err and cli(f"approve plan.json --count 62 --id {id}").code == 3


@pytest.mark.parametrize("named", [False, True], ids=["racks", "sites"])
def test_a_lost_site_is_one_item_and_one_command(cli, replicas, named):
    racks = {f"h{rack}{n}": f"r{rack}" for rack in range(8) for n in range(2)}
    listed = (host_row(h, rack) | {"site": ("east" if rack < "r5" else "west") * named} for h, rack in racks.items())
    desk = Desk(merged(rows(hosts=listed), owned("acme", "v", "h00")))
    for host in ("h50", "h60", "h61", "h70", "h71"):
        desk.join(host, rack=racks[host])
    desk.settle()
    serve(replicas, desk)

    def silent(cause="silent"):
        items = queue.page(desk.world, QueueQuery()).items
        return sorted((item for item in items if item.cause == cause), key=lambda item: item.id)

    assert sum(item.cause == "silent" for item in queue.queue(desk.world)) == 6  # Scripts still get each rack.
    lone, site = silent()
    assert (lone.title, site.title) == (
        "h51 in rack r5: no answer",
        f"{'Site east, ' * named}5 racks (10 hosts): no answer",
    )
    assert site.projects == ["acme"] and "5 to decide" in cli(site.commands[0].removeprefix("rollcall ")).out
    desk.join("h40", rack="r4")
    assert cli(site.commands[1].removeprefix("rollcall ")).code == 3 and not desk.state.operator.attested
    assert cli(silent()[-1].commands[1].removeprefix("rollcall ")).code == 0
    assert sorted(desk.state.operator.attested) == sorted(racks)[:8]
    for host in sorted(racks)[:8]:
        desk.join(host, rack=racks[host])
    (back,) = silent("returned")
    assert cli(back.commands[1].removeprefix("rollcall ")).code == 0 and not desk.state.operator.attested
