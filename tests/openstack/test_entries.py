"""report.json says, without prose, which values a repair could not take from the machines."""

import json

from rollcall.cli.recover.databases import OpenStack
from rollcall.openstack.repair import policy
from tests.openstack.samples import Export, locked


def read(tmp_path):
    whole = json.loads((tmp_path / "out/report.json").read_text())
    found = {(each["kind"], each["id"], each["field"]): each for each in whole["resources"]}
    return whole, {key: (each["standing"], each.get("value", ...)) for key, each in found.items()}


def test_it_gives_each_value_with_where_it_comes_from(complete, repair, tmp_path):
    report = repair(complete)[1]
    whole, found = read(tmp_path)
    gone, newer = complete.vm("doomed"), complete.vm("diskless")
    assert whole["format"] == 1 and found["server", newer, "host"] == ("seen", "hv1")
    assert found["server", gone, "*"] == ("dumped", ...) and found["server", gone, "vm_state"] == ("withheld", "error")
    assert found["volume", complete.one("attachments", vm=newer)["volume"], "volume_type"] == ("lost", "__DEFAULT__")
    assert {vm for kind, vm, field in found if (kind, field) == ("server", "locked")} == locked(report)


def test_it_has_every_column_of_the_policy_and_the_services_that_no_repair_touches(complete, repair, tmp_path):
    report = repair(complete)[1]
    whole, _ = read(tmp_path)
    columns = {(it["service"], it["table"], name): it["standing"] for it in whole["columns"] for name in it["columns"]}
    assert columns.keys() == {(service, table, name) for service, table, own, _ in policy.entries() for name in own}
    wanted = {"host": "seen", "key_name": "dumped"}
    assert {name: columns["nova", "instances", name] for name in wanted} == wanted
    assert columns["nova", "services", "forced_down"] == "made-safe"
    assert columns["neutron", "trunks", "*"] == "dumped"  # Only OVN shows them.
    assert {each["service"]: each["standing"] for each in whole["services"]} == {
        "keystone": "dumped",
        "glance": "dumped",
    }
    assert "  keystone: " in report and "  glance: " in report and "revoked since the dump works again" in report


def test_recover_ends_by_saying_that_revoked_passwords_work_again(tmp_path, capsys):
    OpenStack(None, None, None, [], tmp_path, None, "", []).stand_by()
    assert "works again. Revoke those again" in " ".join(capsys.readouterr().err.split())


def test_it_names_a_silent_host(repair, tmp_path):
    repair(Export("dark", tmp_path / "export"))
    whole, found = read(tmp_path)
    assert whole["silent_hosts"] == ["hv2"] and found["service", "hv2", "status"] == ("withheld", "disabled")
