"""See journal/bugs/idle-groups-deleted-rule-returns.md."""

from rollcall.database.mysql.scratch import scratch_server
from tests.openstack import samples
from tests.real.machines import sampled

ROWS = {
    "standardattributes": "(900,'securitygroups',NULL,NULL,'',1),\n(901,'securitygrouprules',NULL,NULL,'',1)",
    "securitygroups": "('acme','idle','idle',900,1)",
    "securitygrouprules": "('acme','ssh','idle',NULL,'ingress','IPv4','tcp',22,22,NULL,901,NULL)",
}


def test_a_withheld_rule_is_in_its_owners_report_and_can_be_put_back(tmp_path):
    def has_rule():
        return "ssh" in server.execute(["SELECT id FROM neutron.securitygrouprules;"], "the rules").split()

    text, dump = samples.dump_text(), tmp_path / "dump.sql"
    for table, rows in ROWS.items():
        text = text.replace(head := f"INSERT INTO `{table}` VALUES\n", f"{head}{rows},\n")
    dump.write_text(text)
    with sampled.rebuilt(tmp_path) as cloud, scratch_server() as server:
        cloud.cli(*(dump if each == samples.DUMP else each for each in sampled.REPAIR))
        (login := tmp_path / "my.cnf").write_text(f"[client]\nsocket={server.folder}/socket\n")
        cloud.cli("backup", "restore", dump, "--defaults-file", login)
        server.execute([(tmp_path / "repair/verified.sql").read_text()], "the repair")
        cloud.cli("report", "--customers", "pages", "--repair", "repair")
        cloud.cli("report", "--project", "acme", "--out", "one.html", "--repair", "repair")
        cloud.cli(*sampled.HAND_BACK, login)
        for page in ("pages/acme.html", "one.html", "handback/customers/acme.html"):
            assert "TCP 22 from anyone" in (tmp_path / page).read_text()
        assert sum("TCP 22" in path.read_text() for path in (tmp_path / "pages").iterdir()) == 1

        back = (tmp_path / "repair/withheld/acme.sql").read_text()
        assert not has_rule()
        server.execute([back, back], "putting it back")
        assert has_rule()
        server.execute(["DELETE FROM neutron.securitygroups WHERE id = 'idle';", back], "the same, too late")
        assert not has_rule()
