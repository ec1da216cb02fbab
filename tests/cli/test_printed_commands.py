"""Each command that Rollcall prints, pasted into a shell, names the ids that it was printed for."""

import re
import subprocess
from pathlib import Path

import msgspec
import pytest
import typer

import rollcall
from rollcall.cli import main
from rollcall.common.display import plain
from rollcall.model import requests
from rollcall.model.commands import command
from tests.ledger.desk import Desk, host_row, merged, rows, vm
from tests.ledger.test_addresses import WIDE, items

IDS = [
    "-web",
    "--json",
    "--",
    "東京\u3000一号",
    "no\u00a0break",
    "two\nlines\n",
    "x" * 1500,
    'it\'s `a` $(b) \\x41 "c"\t!',
    " * ",
]
ROOT = typer.main.get_command(main.build())


def parsed(line):
    """The command's name, and every text that it would be called with."""
    assert line.isprintable()
    script = f"rollcall() {{ printf '%s\\0' \"$@\"; }}; {line}"
    words = subprocess.run(["bash", "-c", script], capture_output=True, check=True).stdout.decode().split("\0")[:-1]
    found, names = ROOT, []
    while hasattr(found, "commands"):
        names.append(words.pop(0))
        found = found.commands[names[-1]]
    values = found.make_context(names[-1], words).params.values()
    flat = [each for value in values for each in (value if isinstance(value, list | tuple) else [value])]
    return " ".join(names), {each for each in flat if isinstance(each, str) and each}


@pytest.mark.parametrize("odd", IDS, ids=range(len(IDS)))
def test_the_queues_commands(odd):
    one, two, dark, lost = (f"{odd}{n}" for n in range(4))
    desk = Desk(rows(hosts=[host_row(one), host_row(two), host_row(dark, odd)]))
    for host, cidr in ((one, "10.0.0.0/24"), (two, "10.0.0.0/25")):
        subnet = WIDE | {"subnet": odd, "cidr": cidr}
        desk.join(host, vm(odd, host), vm(f"{host}v", host, ip="10.0.0.5", subnet=odd), rows(subnets=[subnet]))
    desk.report(one, passed=vm(lost, one), why="migrated")
    desk.settle()
    desk.now += 400
    found = [parsed(plain(line)) for item in items(desk) for line in item.commands]
    for expected in [
        ("explain", {"vm", odd}),
        ("resolve", {"vm", odd, one, "plan.json"}),
        ("resolve", {"ip", "10.0.0.5", odd, f"{two}v-port", "plan.json"}),
        ("explain", {"subnet", odd}),
        ("abandon", {lost}),
        ("attest", {odd}),
        ("retire", {odd}),
    ]:
        assert expected in found
    goal = requests.Goal(goal="resolve", ref=requests.Ref(kind="ip", id=odd, within=odd), keep=odd, hosts=[odd])
    for request in (goal, requests.Attest(hosts=[odd], racks=[odd]), requests.Abandon(vm=odd)):
        assert msgspec.json.decode(msgspec.json.encode(request), type=type(request)) == request


@pytest.mark.parametrize("odd", IDS, ids=range(len(IDS)))
def test_the_next_step_of_a_refusal(odd):
    odd = odd[:1024]  # The most that a provision may name.
    subnet = WIDE | {"subnet": odd}
    desk = Desk(merged(rows(hosts=[host_row("a"), host_row(odd)], subnets=[subnet])))
    desk.join("a", vm("v", "a", ip="10.0.0.5", subnet=odd))
    desk.settle()
    for terms, kinds in (
        ({"ip": "10.0.0.5"}, {"ip", "10.0.0.5"}),
        ({"host": odd}, {"host"}),
        ({"volume": odd}, {"volume"}),
    ):
        said = plain(desk.provision(str(terms), subnet=odd, **terms).problem.next_step)
        assert parsed(said[said.index("`") + 1 : said.rindex("`")]) == ("explain", {odd, *kinds})


@pytest.mark.parametrize("verb", ["seal", "search", "plan stop", "plan delete"])
def test_an_id_that_looks_like_an_option(verb):
    name, values = parsed(command(*verb.split(), "-web"))
    assert name == verb and "-web" in values


def test_no_message_pastes_an_id_into_a_command():
    pasted = re.compile(r"""`rollcall [^`"{]*\{\w|join\(\[.rollcall., .(?!server)""")
    sources = (
        path for path in Path(rollcall.__file__).parent.rglob("*.py") if not {"drill", "released"} & set(path.parts)
    )
    assert [line for path in sources for line in path.read_text().splitlines() if pasted.search(line)] == []
