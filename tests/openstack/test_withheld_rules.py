"""A repair admits no outsider whom no host confirms, and what it withholds can be put back."""

import json
import re

import pytest

from rollcall.backup.withheld import read_withheld
from rollcall.cli.recovery_report import customers
from rollcall.model.errors import BadInput
from rollcall.model.handback import Accounts
from rollcall.model.ids import LEAP
from tests.openstack.samples import Export, dump_text, locked, section

SSH, EGRESS, OWN = (
    "NULL,'ingress','IPv4','tcp',22,22",
    "NULL,'egress','IPv4','udp',53,53",
    "'ssh','ingress','IPv4','tcp',7,7",
)


def port_of(export, name):
    return export.one("ports", vm=export.vm(name))["port"]


def with_group(ports=(), project="acme", **more):
    """The group `ssh` admits anyone, lets DNS out, and admits its own members."""
    rows = {
        "securitygroups": [f"'{project}','ssh','ssh',900,1"],
        "securitygrouprules": [
            f"'{project}','{name}','ssh',{rule},NULL,901,NULL"
            for name, rule in (("open", SSH), ("out", EGRESS), ("own", OWN))
            if name != "own" or not ports
        ],
        "securitygroupportbindings": [f"'{port}','ssh'" for port in ports],
        **more,
    }
    text = dump_text()
    for table, its in rows.items():
        head = f"INSERT INTO `{table}` VALUES\n"
        text = text.replace(head, head + "".join(f"({row}),\n" for row in its))
    return text


def enforce(export, name):
    port = export.one("ports", vm=export.vm(name))
    export.change("ports", {"port": port["port"]}, firewall=f"{port['firewall']} ingress,4,6,22,22, egress,4,17,53,53,")


def deletions(script, table):
    return [line for line in script.splitlines() if line.startswith(f"DELETE FROM `neutron`.`{table}`")]


@pytest.mark.parametrize("members", [[], ["dozer"]], ids=["empty", "stopped"])
def test_an_idle_group_admits_no_outsider_until_its_rule_is_put_back(complete, repair, tmp_path, members):
    script, report = repair(complete, with_group([port_of(complete, name) for name in members]))
    (deleted,) = deletions(script, "securitygrouprules")
    assert deleted.endswith("IN ('open');") and "TCP 22 from anyone" in section(report, "Security rules withheld")[0]
    (back,) = (line for line in (tmp_path / "out/withheld/acme.sql").read_text().splitlines() if "INSERT" in line)
    assert "'open', 'ssh', 'ingress', 'IPv4', 'tcp', '22', '22'" in back and "'901'" in back
    assert "'open'" not in (tmp_path / "out/restore-flags.sql").read_text()
    entries = json.loads((tmp_path / "out/report.json").read_text())["resources"]
    assert [(it["standing"], it["value"]) for it in entries if it["id"] == "open"] == [("withheld", False)]


def test_a_running_member_confirms_it(complete, repair, tmp_path):
    enforce(complete, "steady")
    script, report = repair(complete, with_group([port_of(complete, "steady")]))
    assert not deletions(script, "securitygrouprules") and "Security rules withheld" not in report


def test_but_not_that_a_stopped_port_is_still_in_the_group(complete, repair, tmp_path):
    enforce(complete, "steady")
    script, _ = repair(complete, with_group([port_of(complete, "steady"), dozer := port_of(complete, "dozer")]))
    assert [line for line in deletions(script, "securitygroupportbindings") if dozer in line and "'ssh'" in line]
    assert f"('{dozer}', 'ssh')" in (tmp_path / "out/withheld/acme.sql").read_text()


@pytest.mark.parametrize("host", ["silent", "unread"])
def test_nothing_is_withheld_from_a_port_that_may_run_unseen(complete, repair, tmp_path, host):
    export = Export("dark", tmp_path / "dark") if host == "silent" else complete
    if host == "unread":
        export.isolate("@unrestored")
        export.change("ports", {"port": port_of(complete, "holder")}, firewall="")
    script, _ = repair(export, with_group([port_of(complete, "holder")]))
    assert not deletions(script, "securitygrouprules")
    assert not [line for line in deletions(script, "securitygroupportbindings") if "'ssh'" in line]


def test_a_port_that_may_have_moved_to_a_silent_host_keeps_a_rule_that_its_group_loses(repair, tmp_path):
    export = Export("dark", tmp_path / "dark")
    export.change("ports", {"port": (port := port_of(export, "holder"))}, host="hv1", reason="unconfirmed")
    script, _ = repair(export, with_group([port]))
    assert ["'open'" in line for line in deletions(script, "securitygrouprules")] == [True]
    (rule,) = (line for line in script.splitlines() if "INTO `neutron`.`securitygrouprules`" in line and "'22'" in line)
    joined = re.findall(rf"INTO `neutron`.`securitygroupportbindings`.*'{port}', '([\w-]+)'", script)
    assert any(group in rule for group in joined)


@pytest.mark.parametrize("was_unseen", [False, True])
def test_a_second_repair_offers_back_at_once_what_the_first_did_not_doubt(complete, repair, tmp_path, was_unseen):
    more = {"standardattributes": [f"901,'securitygrouprules',NULL,NULL,'',{LEAP}"]}
    lock = f"NULL,NULL,NULL,9000,'{complete.vm('dozer')}','rollcall_withheld','stopped ',0"
    repair(complete, with_group([port_of(complete, "dozer")], **more, instance_system_metadata=[lock] * was_unseen))
    assert ("'open'" in (tmp_path / "out/restore-flags.sql").read_text()) != was_unseen
    assert "'open'" in (tmp_path / "out/withheld/acme.sql").read_text()


def test_a_later_repair_leaves_no_file_of_an_earlier_one_but_the_operators(complete, repair, tmp_path):
    repair(complete, with_group())
    (tmp_path / "out/withheld/mine.sql").write_text("SELECT 1;")
    repair(complete)
    assert [path.name for path in (tmp_path / "out/withheld").glob("*.sql")] == ["mine.sql"]


def test_only_its_owner_is_told_whatever_its_name(complete, repair, tmp_path):
    repair(complete, with_group(project="../<b>"))
    assert len(list((tmp_path / "out/withheld").glob("*.sql"))) == 1
    withheld = read_withheld(tmp_path / "out", tmp_path / "out")
    customers.write_all(Accounts(index=1, accounts=[], deeds_dropped=0), tmp_path / "pages", withheld)
    (page,) = (path.read_text() for path in (tmp_path / "pages").iterdir())
    assert page.count("for TCP 22 from anyone") == 1 and "<b>" not in page
    with pytest.raises(BadInput, match="is no repair"):
        read_withheld(tmp_path / "pages")


def test_a_stopped_vm_is_locked_if_it_is_listed_in_a_group_whose_rule_may_be_anothers(complete, repair):
    """steady has the rule by two groups, so its flows would be the same if the default one had lost it."""
    for vm in complete.rows("vms", state="live"):
        enforce(complete, vm["name"])
    default, running = "d0c5b465-f64c-4de2-a8e8-64ea00c9e96f", complete.rows("vms", state="live", power="running")
    text = with_group([row["port"] for vm in running for row in complete.rows("ports", vm=vm["vm"])])
    head = "INSERT INTO `securitygrouprules` VALUES\n"
    _, report = repair(complete, text.replace(head, f"{head}('acme','again','{default}',{SSH},NULL,902,NULL),\n"))
    (line,) = (line for line in section(report, "VMs locked") if complete.vm("dozer") in line)
    assert "no running port confirms" in line and complete.vm("steady") not in locked(report)


@pytest.mark.parametrize("oddity", [{"trunk_parent": "other"}, {"state": "unknown", "reason": "moving"}], ids=str)
def test_a_port_that_is_not_rewritten_regains_no_deleted_rule_either(complete, repair, oddity):
    """Its host is neither held nor isolated, so neutron's agent will give it what the database has."""
    complete.change("ports", {"port": (port := port_of(complete, "steady"))}, **oddity)
    script, _ = repair(complete, with_group([port]))
    assert [line for line in deletions(script, "securitygroupportbindings") if port in line and "'ssh'" in line]
