"""`verify` with a real scratch server, on the samples of both drivers."""

import tempfile
from collections import Counter
from contextlib import nullcontext

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rollcall.backup.openstack.dump import aside
from rollcall.backup.openstack.dump.databases import Databases
from rollcall.backup.verdict import read_verdict
from rollcall.cli import export as cli
from rollcall.database.mysql.scratch import scratch_server
from rollcall.database.mysql.sql import SESSION, literal
from rollcall.model.errors import BadInput, Forbidden, Refused
from rollcall.openstack.repair.steps import write_repair
from rollcall.openstack.verify import steps
from rollcall.openstack.verify.columns import TABLES
from rollcall.openstack.verify.result import read_result
from tests.openstack import samples
from tests.openstack.samples import Export, section
from tests.openstack.tenants import DUMP, IDS, Tenants
from tests.openstack.test_host_that_was_dark import after_a_repair

KEY = Ed25519PrivateKey.generate()


def verify(export, dumps, repair, *more, **options):
    return steps.verify(export, dumps, repair, KEY, *more, **options)


def differences(*arguments, **options):
    with pytest.raises(Refused) as refusal:
        verify(*arguments, **options)
    assert refusal.value.code == "differences" and not (arguments[2] / "verified.sql").exists()
    return refusal.value.evidence


def test_what_differs_from_ovn_stays_held_until_it_is_mended_or_accepted(tmp_path):
    cloud, out, mend, accept = Tenants(tmp_path / "export"), tmp_path / "out", tmp_path / "mend", tmp_path / "accept"
    cloud.port("steady")["options"] = ["map", [["requested-chassis", "hv9"]]]
    cloud.in_ovn("Logical_Switch", IDS["blue"])["other_config"] = ["map", [["vlan-passthru", "true"]]]
    cloud.save()
    inputs = cloud.folder, [DUMP], out
    write_repair(*inputs, northbound=cloud.copy)
    network, port = differences(*inputs, cloud.copy)
    assert network == f"network {IDS['blue']}: passes_vlans is true in OVN, and false in neutron"
    assert port == f'port {IDS["steady"]}: host is "hv9" in OVN, and "hv1" in neutron'
    accept.write_text(port)
    mend.write_text(f"UPDATE neutron.networks SET vlan_transparent = 1 WHERE id = '{IDS['blue']}' -- No semicolon")
    assert "cannot be read" in differences(*inputs, mend=mend, accept=accept)[0]
    verdict = verify(*inputs, cloud.copy, mend, accept)
    assert (verdict.accepted, verdict.locked) == ([port], [])
    assert all(text in (out / "verified.sql").read_text() for text in (port, mend.read_text(), verdict.sha256))
    write_repair(*inputs, northbound=cloud.copy)
    assert not (out / "verified.sql").exists()


def test_nothing_differs_behind_a_silent_host_and_its_later_repair_takes_nothing_more_from_ovn(tmp_path):
    """A subnet has been made anew too, and a newer floating IP has a deleted one's address."""
    dump = DUMP
    with scratch_server() as server:
        server.restore(dump)
        query = f"SELECT floating_ip_address FROM neutron.floatingips WHERE id = '{IDS['deleted']}'"
        freed = server.execute([query], "a query").split()[1]
        for name in ("silent", "back"):
            cloud, out = Tenants(tmp_path / name), tmp_path / f"{name}-repair"
            cloud.reword(IDS["blue4"], "11111111-2222-4333-8444-555555555555")
            ((door, _),) = cloud.in_ovn("Load_Balancer", f"{IDS['door']}-udp")["vips"][1]
            cloud.reword(door.removesuffix("53"), f"{freed}:")
            cloud.save()
            if name == "silent":
                cloud.darken("hv2")
            write_repair(cloud.folder, [dump], out, northbound=cloud.copy)
            assert not verify(cloud.folder, [dump], out, cloud.copy).locked
            server.execute([(out / "verified.sql").read_text()], "the repair")
            dump = server.dump()
    report = (out / "report.txt").read_text()
    assert "from ovn" not in report and cloud.vm("newborn") in "".join(section(report, "Added"))


def test_a_flaw_in_a_repair_is_found_under_open_vswitch(tmp_path):
    export, out = Export("complete", tmp_path / "export"), tmp_path / "out"
    inputs, vms = (export.folder, [samples.DUMP], out), [export.vm(name) for name in ("steady", "mover", "pioneer")]
    write_repair(*inputs)
    port = export.one("ports", vm=vms[0])["port"]
    flaws = f"""
        UPDATE nova.instance_info_caches SET network_info = '[]' WHERE instance_uuid = '{vms[0]}';
        UPDATE nova.block_device_mapping SET deleted = id WHERE instance_uuid = '{vms[1]}' AND volume_id IS NOT NULL;
        UPDATE nova.instances SET vm_state = 'stopped' WHERE uuid = '{vms[2]}';
        UPDATE neutron.ports SET admin_state_up = 0 WHERE id = '{port}';"""
    script = out / "repair.sql"
    script.write_text(script.read_text().replace("\nCOMMIT;", f"{flaws}\nCOMMIT;"))
    wanted, recorded = differences(*inputs)
    assert port in wanted and "admin_state_up=1" in wanted and "admin_state_up=0" in recorded
    with pytest.raises(BadInput, match="written anew"):
        verify(*inputs, accept=out / "differences.txt")
    verdict = verify(*inputs, accept=(out / "differences.txt").rename(tmp_path / "accepted"))
    assert {each.partition(":")[0] for each in verdict.locked} == {
        f"{vm} ({what}" for vm, what in zip(vms, ("cards", "volumes", "power"), strict=True)
    }
    with scratch_server() as server:
        server.restore(samples.DUMP)
        query = "SELECT uuid FROM nova.instances WHERE locked_by = 'admin' AND vm_state = 'error';"
        held = server.execute([(out / "verified.sql").read_text(), query], "the repair").split()[1:]
    assert set(held) == {*vms, export.vm("doomed")}


def test_an_isolated_host_stays_held_until_the_operator_signs_for_what_differs(tmp_path):
    export, out, accept = Export("complete", tmp_path / "export"), tmp_path / "out", tmp_path / "accept"
    export.change("hosts", {"host": "net1"}, port_options="true")
    inputs = export.folder, [samples.DUMP], out
    write_repair(*inputs, isolated=["@unrestored"])
    with scratch_server() as server, pytest.raises(BadInput, match="run_rollcall_verify"):
        server.execute(["CREATE DATABASE neutron;", (out / "repair.sql").read_text()], "the repair")
    verify(*inputs)
    ((host, (line,)),) = read_verdict(out, KEY.public_key()).held.items()
    assert host == "net1" and "own DHCP options" in line

    accept.write_text(f"{line}.")
    with pytest.raises(BadInput, match="Nothing was signed"):
        steps.sign_for(out, KEY, accept)
    accept.write_text(line)
    with pytest.raises(Forbidden):
        steps.sign_for(out, Ed25519PrivateKey.generate(), accept)
    steps.sign_for(out, KEY, accept)
    verdict = read_verdict(out, KEY.public_key())
    assert (verdict.held, verdict.accepted) == ({}, [line])

    export.change("hosts", {"host": "net1"}, port_options="")
    write_repair(*inputs)
    with pytest.raises(Refused, match="not verified"):
        read_verdict(out, KEY.public_key())
    export.change("hosts", {"host": "net1"}, port_options="true")  # Nobody keeps it from the bus now.
    assert list(differences(*inputs)) == [line]


def test_a_rule_that_an_isolated_host_has_missed_since_the_last_repair_is_no_difference(tmp_path):
    export, dump = Export("complete", tmp_path / "export"), tmp_path / "now.sql"
    dump.write_text(after_a_repair(export, revision=0))
    write_repair(export.folder, [dump], tmp_path / "out")
    assert not verify(export.folder, [dump], tmp_path / "out").waiting


def test_the_scratch_server_takes_what_mysqldump_adds(tmp_path):
    (tmp_path / "all.sql").write_text(
        f"{samples.OPENING}"
        "SET @@GLOBAL.GTID_PURGED=/*!80000 '+'*/ 'a:1-5,\nb:1-9';\nCHANGE REPLICATION SOURCE TO SOURCE_LOG_POS=4;\n"
        "USE `mysql`;\nCREATE TABLE user (n INT) TABLESPACE `mysql` NO SUCH CLAUSE;\n"
        "CREATE DATABASE `nova` /*!40100 COLLATE utf8mb4_0900_ai_ci */ /*!80016 DEFAULT ENCRYPTION='N' */;\n"
        "USE `nova`;\nCREATE TABLE t (n TEXT);\nINSERT INTO `t` VALUES ('utf8mb4_0900_ai_ci');\n;\n"
        f"{samples.CLOSING}"
    )
    with scratch_server() as server:
        server.restore(tmp_path / "all.sql")
        assert server.execute(["SELECT n FROM nova.t"], "a query").split() == ["n", "utf8mb4_0900_ai_ci"]


def test_the_scratch_server_runs_no_command_of_a_dumps_and_names_what_fails(tmp_path):
    dump = tmp_path / "nova.sql"
    with scratch_server() as server:
        for command in ("\\!", "system"):
            server.execute(["DROP DATABASE IF EXISTS nova"], "a fresh start")
            # The space hides the command from Rollcall's own reader, which would refuse it before the client saw it.
            script = f"CREATE TABLE IF NOT EXISTS t (n INT); \n{command} touch {tmp_path}/ran\n;\n"
            dump.write_text(samples.OPENING + script + samples.CLOSING)
            with pytest.raises(BadInput, match=r"nova\.sql fails on a scratch server: ERROR"):
                server.restore(dump)
        assert server.execute(["SELECT COUNT(*) AS n FROM nova.t"], "a query").split() == ["n", "0"]
    assert not (tmp_path / "ran").exists() and not server.folder.exists()


def test_the_scratch_server_leaves_another_servers_temporary_tables(tmp_path, monkeypatch):
    tempfile.gettempdir()  # Python keeps this, so the socket's path stays short.
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    (theirs := tmp_path / "#sql-temptable-1-1-1.MAI").touch()
    with scratch_server():
        assert theirs.exists()


@pytest.mark.parametrize("changes", [False, True])
def test_a_repair_that_is_verified_at_once_is_compared_with_a_newer_export(changes, tmp_path, monkeypatch):
    first, second = (Export("complete", tmp_path / name) for name in ("first", "second"))
    if changes:
        second.change("hosts", {"host": "net1"}, port_options="true")
    monkeypatch.setattr(cli, "exporting", lambda *_: nullcontext([second.folder, first.folder].pop))
    for name in ("connect", "find_config", "load"):
        monkeypatch.setattr(cli, name, lambda *_: None)
    monkeypatch.setattr("rollcall.client.handback.closed_for_a_repair", lambda _: nullcontext(0))
    monkeypatch.setattr("rollcall.client.rebuild.operator_key", lambda _: KEY)
    with pytest.raises(Refused, match="not verified") if changes else nullcontext():
        cli.export(cli.Format.OPENSTACK, tmp_path / "out", dumps=[samples.DUMP], verify=True)
    assert (tmp_path / "out/report.txt").exists() and (tmp_path / "out/verified.sql").exists() != changes


def test_the_result_is_read_as_a_dump_of_it_would_be():
    odd = ["", "NULL", "a\tb\nc\rd\0e", "\\n\\\\t\\0\\", "'\"é\u2028", None]
    rows = ", ".join(f"('{n}', {literal(text)}, 0)" for n, text in enumerate(odd))
    with scratch_server() as server:
        server.restore(DUMP)
        server.execute([*SESSION, f"INSERT INTO nova.instances (uuid, display_name, deleted) VALUES {rows}"], "names")
        both = read_result(server), Databases([server.dump()], TABLES)
    kinds = {kind.table: kind for kind in TABLES}
    selected, dumped = (
        {(one.name, table): Counter(one.rows(kinds[table])) for one in each._all for table in one.batches}
        for each in both
    )
    assert selected == dumped and {row.display_name for row in selected["nova", "instances"]} >= set(odd[:-1])


def test_checks_that_run_side_by_side_find_the_same(tmp_path, monkeypatch):
    cloud, mend = Tenants(tmp_path / "export"), tmp_path / "mend"
    inputs = cloud.folder, [DUMP], tmp_path / "out"
    write_repair(*inputs, northbound=cloud.copy)
    mend.write_text(
        "UPDATE nova.services SET deleted = id; UPDATE nova.instances SET project_id = 'other';"
        "DELETE FROM neutron.ipamallocations; UPDATE neutron.networks SET vlan_transparent = 1;"
        "UPDATE neutron.floatingips SET floating_ip_address = id"
    )

    def found():
        differences(*inputs, cloud.copy, mend)
        return (tmp_path / "out/differences.txt").read_text()

    in_turn = found()
    monkeypatch.setattr(aside, "LARGE_BYTES", 1)
    assert found() == in_turn
    assert all(words in in_turn for words in ("no service", "its project", "no subnet", "as free", "passes_vlans"))
