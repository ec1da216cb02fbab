import json
import subprocess
import sys

import pytest

from rollcall.cli.main import COMMANDS
from rollcall.model import requests, views
from rollcall.model.errors import Refused
from rollcall.model.signed import Generation, Revocation, contents
from tests.api.scripted import status

NASTY = "[bold]x[/] :smile: \x1b[2J\x9b\u202e\nforged"
SHOWN = r"[bold]x[/] :smile: \x1b[2J\x9b\u202e\nforged"


@pytest.mark.parametrize(
    ("line", "what"),
    [
        ("attest --rack r07 --rack r08 --host h", requests.Attest(racks=["r07", "r08"], hosts=["h"])),
        ("readmit --rack r07", requests.Readmit(racks=["r07"])),
        ("retire --host h", requests.Retire(hosts=["h"])),
        ("roster confirm", requests.Roster()),
        ("seal a b", requests.Seal(subnets=["a", "b"])),
        ("seal --all", requests.Seal()),
        ("release --all", requests.Release()),
        ("release --subnet s", requests.Release(subnet="s")),
        ("release --subnet s 2001:DB8:0::1", requests.Release(subnet="s", ips=["2001:db8::1"])),
        (
            "subnet add s --network n --cidr 10.0.0.0/24",
            requests.AddSubnet(subnet="s", network="n", cidr="10.0.0.0/24"),
        ),
        ("abandon vm-1", requests.Abandon(vm="vm-1")),
    ],
)
def test_a_decision_is_sent_as_typed_with_who_and_why(replicas, cli, line, what):
    assert cli(f"{line} --why 'ticket 12'")[:2] == (0, "Done.\n")
    decision, who = replicas.got("decide")[0]
    assert (decision.what, decision.why, who) == (what, "ticket 12", "operator")


@pytest.mark.parametrize(
    "line",
    [
        *("attest", "retire --rack ''", "seal", "seal a --all", "seal ''", "release", "release --subnet ''"),
        *("release --all 10.0.0.1", "release --subnet s 10.0.0", "revoke", "revoke xyz", "roster confirm missing.csv"),
    ],
)
def test_a_slip_never_widens_a_decision(replicas, cli, line):
    assert cli(line).code == 2
    assert not replicas.got("decide")


@pytest.mark.parametrize(
    ("line", "option"),
    [
        ("provision --subnet s --host a --host b --vcpus 1 --ram-mb 64", "--host"),
        ("provision --subnet s --image=a --image b --vcpus 1 --ram-mb 64", "--image"),
        ("release --subnet a --subnet b", "--subnet"),
        ("roster confirm -c one.toml --config two.toml", "--config"),
    ],
)
def test_a_second_value_is_never_dropped(replicas, cli, line, option):
    ran = cli(line)
    assert ran.code == 2 and f"{option} was given 2 times" in ran.err
    assert not replicas.got("decide") and not replicas.got("provision")


@pytest.mark.parametrize("command", ["provision", "reserve"])
def test_every_subnet_and_volume_is_asked_for_and_each_address_has_its_subnet(replicas, cli, command):
    line = f"{command} --subnet front --subnet back --volume=a --volume b --vcpus 1 --ram-mb 64 --ip any"
    assert cli(line).code == 2 and not replicas.got("provision")
    assert cli(f"{line} --ip 10.0.0.7").code == 0
    asked = replicas.got("provision")[0][0]
    assert [(port.subnet, port.ip) for port in asked.all_ports] == [("front", ""), ("back", "10.0.0.7")]
    assert (asked.all_volumes, asked.reserve) == (("a", "b"), command == "reserve")


def test_flags_and_lists_may_be_repeated(replicas, cli):
    assert cli("attest --host a --host b --json --json").code == 0
    assert replicas.got("decide")[0][0].what.hosts == ["a", "b"]


def test_a_roster_from_an_export_needs_its_manifest_or_the_operators_word(replicas, cli, tmp_path):
    (tmp_path / "hosts.csv").write_text("host,state,reason,source,report,from_backup\nhv1 ,live,,,,\n")
    assert cli("roster confirm hosts.csv").code == 2
    assert cli("roster confirm hosts.csv --unchecked").code == 0
    assert cli("roster confirm hosts.csv --unchecked --exact-ids").code == 0
    assert [decision.what.hosts[0]["host"] for decision, _ in replicas.got("decide")] == ["hv1", "hv1 "]


def test_releasing_an_address_needs_its_subnet_only_if_ambiguous(replicas, cli):
    found = [views.Reading(kind="ip", id="10.0.0.5", within=subnet, state="reserved") for subnet in "ab"]
    replicas.script(search=found)
    assert cli("release 10.0.0.5").code == 2
    replicas.script(search=found[:1])
    assert cli("release 10.0.0.5").code == 0
    assert {decision.what.subnet for decision, _ in replicas.got("decide")} == {"a"}


def test_a_revocation_is_signed_for_whatever_may_be_a_server(replicas, cli, tmp_path):
    gateway, agent = (replicas.site.authority.issue(tmp_path / role, role, "x") for role in ("gateway", "agent"))
    line = f"revoke 0A:FF --cert {tmp_path}/gateway/cert.pem --cert {tmp_path}/agent/cert.pem --why 'ticket 12'"
    assert cli(line)[:2] == (0, "Done.\n")
    decision, who = replicas.got("decide")[0]
    assert (decision.what.serials, decision.why, who) == (
        ["aff", gateway.serial, agent.serial],
        "ticket 12",
        "operator",
    )
    assert set(contents(decision.what.signed, Revocation).serials) == {"aff", gateway.serial}


def test_the_operator_cannot_revoke_the_certificate_in_use(replicas, cli):
    assert cli(f"revoke --cert {replicas.site.client_config().parent}/credentials/cert.pem").code == 3


@pytest.mark.parametrize(("verb", "number"), [("advance", 2**40 + 1), ("renew", 12)])
def test_epoch(replicas, cli, verb, number):
    replicas.script(status=status(generation=12, generation_signed_at=1, highest_generation=2**40))
    assert cli(f"epoch {verb}").code == 0
    signed = contents(replicas.got("decide")[0][0].what.generation, Generation)
    assert signed.number == number and signed.signed_at > 1


def test_exit_codes(replicas, cli):
    provision = "provision --subnet s --vcpus 1 --ram-mb 512"
    assert cli(provision).code == 0
    assert cli("get ip 10.0.0.1").code == 2
    assert cli("status --config missing.toml").code == 2
    assert cli(f"seal --all --config {replicas.site.client_config('read')}").code == 4
    replicas.script(provision=Refused("taken", evidence=["port-1"]), status=status(stale=True))
    refused = cli(provision)
    assert refused.code == 3 and "port-1" in refused.err
    stale = cli("status")
    assert stale.code == 5 and stale.out.startswith("STALE")
    replicas.script(provision=KeyError("a bug"))
    uncertain = cli(provision)
    assert uncertain.code == 6 and f"--request {replicas.got('provision')[-1][0].request}" in uncertain.err


def test_an_error_is_json_too(cli):
    assert json.loads(cli("seal --json").out)["code"] == "bad-input"


@pytest.mark.parametrize(
    "line", ["status", "hosts", "scopes", "queue", "audit", "get vm v", "explain vm v", "list vm", "search v", "diff"]
)
def test_users_text_stays_text(replicas, cli, line):
    reading = views.Reading(kind="vm", id="v", state="live", fields={"name": NASTY})
    claim = views.ClaimView(source="agent:h", table="vms", fields=reading.fields, current=True, role="claim")
    difference = views.Difference(kind="vm", id="v", project=NASTY, change="created")
    replicas.script(
        status=status(notices=[NASTY]),
        hosts=[views.HostView(host=NASTY, kind="hypervisor", rack="r", status="silent", fenced=False)],
        scopes=[views.ScopeView(scope=NASTY, state="open")],
        queue=[
            views.QueueItem(id="1", cause="c", title=NASTY, evidence=[NASTY], blocks=[], weight=1, commands=[NASTY])
        ],
        audit=[views.AuditRecord(index=1, at=1, kind="decision", who="w", what="w", why=NASTY)],
        read=reading,
        explain=views.Explanation(reading=reading, because=NASTY, claims=[claim]),
        listing=views.Listing(total=1, readings=[reading]),
        search=[reading],
        diff=views.Diff(index=1, totals={"vm": {"created": 1}}, projects={NASTY: {}}, differences=[difference]),
    )
    ran = cli(line)
    assert ran.code == 0 and SHOWN in ran.out and ran.out.replace("\n", "").isprintable()
    assert json.dumps(NASTY) in json.dumps(json.loads(cli(f"{line} --json").out))


def test_doctor_names_the_replica_that_is_down(replicas, cli):
    replicas.script(status=status(gateways=2))
    replicas.stop(2)
    ran = cli("doctor --json")
    failed = [(each["check"], each["subject"]) for each in json.loads(ran.out) if each["result"] == "failed"]
    assert ran.code == 1 and failed == [("replica", replicas.site.replicas[2].api)]


def test_doctor_waits_for_servers_that_are_just_starting(replicas, cli):
    answers = iter([status(stale=True), status(gateways=0), status(gateways=0)])

    async def starting():
        return next(answers, status(gateways=2))

    replicas.script(status=starting)
    assert cli("doctor").code == 0


def test_doctor_misses_the_backups_hosts_before_the_store_knows_of_them(replicas, cli, tmp_path):
    (tmp_path / "hosts.csv").write_text("host,kind,rack\nh1,hypervisor,r1\nh2,hypervisor,r2\nh3,storage,r2\n")
    connected = views.HostView(host="h1", kind="hypervisor", rack="r1", status="connected", fenced=False)
    replicas.script(status=status(gateways=2, phase="empty", hosts={"expected": 1}), hosts=[connected])
    found = json.loads(cli("doctor --backup hosts.csv --json").out)[-1]
    assert (found["result"], found["detail"]) == ("warning", "1 of its 3 hosts are connected; missing: 2 in rack r2")


def test_a_name_given_as_an_id_is_not_just_called_absent(replicas, cli):
    absent = views.Reading(kind="vm", id="web", state="absent")
    named = views.Reading(kind="vm", id="id 7", state="unknown", fields={"name": "web"})
    replicas.script(read=absent, explain=views.Explanation(reading=absent, because=""), search=[named])
    for command in ("get", "explain"):
        assert "rollcall explain vm 'id 7'  (unknown)" in cli(f"{command} vm web").err
    replicas.script(read=named)
    assert not cli("get vm 'id 7'").err


@pytest.mark.parametrize(
    ("changes", "said"),
    [
        ({"phase": "empty", "settled": False}, "No rebuild has been ordered"),
        ({"phase": "rebuilding", "settled": False}, "has not settled"),
        ({"conflicts": 2, "moving": 1}, "clear by themselves: 3"),
    ],
)
def test_an_empty_queue_says_when_it_is_too_early_to_trust(replicas, cli, changes, said):
    assert cli("queue").out == "Nothing to decide.\n"
    replicas.script(status=status(**changes))
    assert said in cli("queue").out


def test_diff_lists_one_projects_changes(replicas, cli):
    moved = views.Difference(
        kind="vm", id="v", project="p", change="changed", before={"host": "a"}, after={"host": "b"}
    )
    totals, projects = {"vm": {"changed": 1}}, {"p": {"vm changed": 1}}
    replicas.script(diff=views.Diff(index=1, totals=totals, projects=projects, differences=[moved]))
    assert "host: a -> b" in cli("diff --project p").out
    assert cli("diff").out.splitlines()[-1].split() == ["p", "0", "1", "0", "0", "1"]


def test_every_command_has_help_and_is_in_the_manual(cli, request):
    manual, listed = (request.config.rootpath / "docs/cli.md").read_text(), cli("--help").out
    for name in (name for commands in COMMANDS.values() for name in commands):
        assert name in listed and cli(f"{name} --help").code == 0
        assert f"`{name}" in manual


@pytest.mark.parametrize(
    ("modules", "heavy"),
    [
        ("rollcall.cli.main, rollcall.cli.overview, rollcall.client", "numpy pyarrow aiohttp rich structlog"),
        (
            "rollcall.cli.setup, rollcall.replica.server.run, rollcall.replica.log.process, rollcall.gateway.process",
            "numpy pyarrow",
        ),
    ],
)
def test_start_up_imports_nothing_heavy(modules, heavy):
    program = f"import sys, {modules}; print(*sys.modules)"
    loaded = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, check=True).stdout
    assert not set(heavy.split()) & set(loaded.split())


def test_releasing_every_volume_names_each_once_in_decisions_that_fit(replicas, cli):
    async def listing(wanted):
        if wanted.kind == "vm":  # Its volume is left alone.
            return views.Listing(total=1, readings=[views.Reading(kind="vm", id="vm7", state="reserved")], index=1)
        first = 0 if wanted.cursor == "start" else 400
        kept = [views.Reading(kind="attachment", id=f"vm{n}", within=f"v{n}", state=wanted.state) for n in range(700)]
        return views.Listing(
            total=700, readings=kept[first : first + 401], index=1, next="" if first else f"0.{'a' * 16}.400"
        )

    replicas.script(listing=listing)
    assert cli("volume release").code == cli("volume release a --all").code == 2
    assert cli("volume release --all").code == 0
    assert [len(decision.what.volumes) for decision, _ in replicas.got("decide")] == [500, 199]
