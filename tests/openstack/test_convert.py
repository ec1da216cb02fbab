import gzip
import re

import msgspec
import pytest
from typer.testing import CliRunner

from rollcall.backup import read_backup
from rollcall.backup.openstack import convert, schema
from rollcall.cli.backup import app
from rollcall.model import blocks
from rollcall.model.errors import BadInput
from rollcall.openstack.repair.nova.hosts import CROWDED, UNTIL_IT_PASSES
from rollcall.openstack.repair.work import REASON
from tests.openstack.samples import CLOSING, DUMP, OPENING, dump_text, read_table


def converted(tmp_path, *texts, **options):
    files = [tmp_path / f"{number}.sql" for number in range(len(texts))]
    for file, text in zip(files, texts, strict=True):
        file.write_text(text)
    convert(files, tmp_path / "out", **options)
    return {path.stem: read_table(path.parent, path.stem) for path in (tmp_path / "out").iterdir()}


def table(name, columns, *rows):
    definition = "".join(f"  `{column}` text,\n" for column in columns.split())
    return f"CREATE TABLE `{name}` (\n{definition});\nINSERT INTO `{name}` VALUES {','.join(rows)};\n"


def whole(tables):
    """With the other tables of their service, all empty."""
    (kinds,) = (kinds for kinds in schema.OF_SERVICE.values() if f"TABLE `{kinds[0].table}`" in tables)
    for kind in (kind for kind in kinds if f"TABLE `{kind.table}`" not in tables):
        columns = " ".join(field.encode_name for field in msgspec.structs.fields(kind))
        tables += table(kind.table, columns).partition("INSERT")[0]
    return tables


def test_a_real_dump(tmp_path):
    tables = converted(tmp_path, dump_text())
    kinds = {row["host"]: row["kind"] for row in tables["hosts"]}
    assert kinds == {"hv1": "hypervisor", "hv2": "hypervisor", "net1": "switch", "ceph1": "storage"}
    vms = {row["name"]: row for row in tables["vms"]}
    assert {name for name, row in vms.items() if row["host"] == "hv2"} == {"holder", "sleeper"}
    assert {name for name, row in vms.items() if row["power"] != "running"} == {"sleeper"}
    assert {row["vm"] for row in tables["ports"]} == {row["vm"] for row in vms.values()} and len(vms) == 7
    assert {row["vm"] for row in tables["attachments"]} == {vms["mover"]["vm"], vms["dozer"]["vm"]}
    assert {row["cidr"] for row in tables["subnets"]} == {"198.51.100.0/27", "2001:db8:1::/64"}
    assert {row["subnet"] for row in tables["ips"]} == {row["subnet"] for row in tables["subnets"]}
    assert len(tables["ips"]) == 2 * (7 + 1 + 1)  # The VMs, the DHCP server and the gateway, in each version.
    assert len(tables["volumes"]) == 4


def test_one_file_for_each_database_in_any_order_and_under_any_name(tmp_path):
    _, *parts = re.split(r"(?m)^USE `(\w+)`;\n", dump_text().replace(CLOSING[:40], ""))
    named = zip(parts[::2], parts[1::2], strict=True)
    files = [f"-- Host: db    Database: prod_{name}\n{OPENING}{body}{CLOSING}" for name, body in named]
    assert converted(tmp_path, *reversed(files)) == converted(tmp_path, dump_text())


def test_no_secret_reaches_the_store(tmp_path):
    text = dump_text().replace("lab:lab@", "lab:hunter2@").replace("root@localhost", "root:hunter2@localhost")
    (tmp_path / "dump.sql.gz").write_bytes(gzip.compress(text.encode()))
    backup = read_backup([tmp_path / "dump.sql.gz"])
    tables = blocks.decode(backup.blocks)
    assert "hunter2" in text and len(tables["vms"]) == 7
    assert "hunter2" not in repr((tables, backup.notes))


def test_only_vms_that_an_agent_could_see_are_listed(tmp_path):
    instances = table(
        "instances",
        "display_name deleted vm_state uuid host",
        "('a\\0b',0,'active','kept','hv')",
        "('',2,'deleted','deleted','gone')",
        "('',0,'soft-delete','in-the-bin','hv')",
        "('',0,'shelved_offloaded','shelved',NULL)",
        "('',0,'active','metal','ironic')",
    )
    shadow = table("shadow_instances", "deleted vm_state uuid host", "(0,'active','archived','hv')")
    nodes = table("compute_nodes", "deleted host hypervisor_type", "(0,'ironic','ironic')", "(7,'old','QEMU')")
    tables = converted(tmp_path, OPENING + whole(nodes + instances + shadow) + CLOSING)
    assert {row["vm"]: row["name"] for row in tables["vms"]} == {"kept": "a\ufffdb", "in-the-bin": ""}
    assert [row["host"] for row in tables["hosts"]] == ["hv"]


def test_what_placement_reserves_for_a_host_is_not_for_sale(tmp_path):
    text = dump_text().replace(",2,1,1,128962,0,", ",2,1,1,128962,28962,").replace(",1,1,0,32,0,", ",1,1,0,32,2,")
    sizes = {(row["vcpus"], row["ram_mb"]) for row in converted(tmp_path, text)["hosts"] if row["kind"] == "hypervisor"}
    assert sizes == {("960", "150000"), ("1024", "193443")}


def test_a_controller_that_also_drives_bare_metal_loses_only_that_role(tmp_path):
    instances = table("instances", "deleted vm_state uuid host", "(0,'active','metal','ctl')")
    nodes = table("compute_nodes", "deleted host hypervisor_type vcpus", "(0,'ctl','ironic',64)")
    volumes = table("volumes", "deleted id host size attach_status", "(0,'data','ctl@ceph#ceph',1,'')")
    uses = table("volume_attachment", "deleted attach_status volume_id instance_uuid", "(1,'detached','data','')")
    cinder = "USE `cinder`;\n" + whole(uses + volumes)
    tables = converted(tmp_path, OPENING + whole(nodes + instances) + cinder + CLOSING)
    assert [(row["host"], row["kind"], row["vcpus"]) for row in tables["hosts"]] == [("ctl", "storage", "")]
    assert ([row["volume"] for row in tables["volumes"]], tables["vms"]) == (["data"], [])


@pytest.mark.parametrize(
    ("reason", "word"),
    [
        ("bad disk", "true"),
        (CROWDED, "true"),
        *((each, "temporarily") for each in (REASON, UNTIL_IT_PASSES, "AUTO:")),
    ],
)
def test_a_host_that_is_enabled_again_unasked_is_disabled_temporarily(tmp_path, reason, word):
    services = table("services", "deleted host binary disabled disabled_reason", f"(0,'h','nova-compute',1,'{reason}')")
    instances = table("instances", "deleted vm_state uuid host", "(0,'active','vm','h')")
    assert converted(tmp_path, OPENING + whole(instances + services) + CLOSING)["hosts"][0]["disabled"] == word


def test_a_hypervisor_that_nova_schedules_nothing_to_is_disabled(tmp_path):
    each = ("(0,'open','nova-compute',0,0)", "(0,'off','nova-compute',1,0)", "(0,'down','nova-compute',0,1)")
    services = table("services", "deleted host binary disabled forced_down", *each, "(0,'open','nova-conductor',1,0)")
    instances = table("instances", "deleted vm_state uuid host", "(0,'active','vm','open')")
    hosts = converted(tmp_path, OPENING + whole(instances + services) + CLOSING)["hosts"]
    assert {row["host"]: row["disabled"] for row in hosts} == {"open": "", "off": "true", "down": "true"}


@pytest.mark.parametrize("name", ["a,b", '"a"', "a\nb", "a\rb"])
def test_a_name_stays_one_field(tmp_path, name):
    escaped = name.replace("\n", "\\n").replace("\r", "\\r")
    instances = table("instances", "display_name deleted vm_state uuid host", f"('{escaped}',0,'active','vm','hv')")
    assert [row["name"] for row in converted(tmp_path, OPENING + whole(instances) + CLOSING)["vms"]] == [name]


def test_an_address_that_another_port_may_use_is_shared_and_a_range_is_not(tmp_path):
    ips = table("ipallocations", "network_id ip_address port_id", "('n','10.0.0.5','vip')", "('m','10.0.0.5','q')")
    ports = table("ports", "id network_id mac_address device_id", "('p','n','','')", "('q','m','','')")
    pairs = table("allowedaddresspairs", "port_id ip_address", "('p','10.0.0.5/32')", "('q','0.0.0.0/1')")
    tables = converted(tmp_path, OPENING + whole(ips + ports + pairs) + CLOSING)
    assert {row["subnet"]: row["shared"] for row in tables["ips"]} == {"n-v4": "true", "m-v4": "false"}


def test_hosts_can_be_renamed_and_left_out(tmp_path):
    out = tmp_path / "out"
    options = ["--rename", "hv1=hv1.example", "--skip", "hv2", "--skip", "net1"]
    assert CliRunner().invoke(app, ["convert", str(DUMP), "--out", str(out), *options]).exit_code == 0
    assert {row["host"]: row["openstack_host"] for row in read_table(out, "hosts")} == {
        "ceph1": "",
        "hv1.example": "hv1",
    }
    assert {row["host"] for name in ("vms", "ports", "attachments") for row in read_table(out, name)} == {"hv1.example"}
    assert len(read_table(out, "ips")) == 18  # The addresses of hv2's VMs stay held.
    assert "not empty" in str(CliRunner().invoke(app, ["convert", str(DUMP), "--out", str(out)]).exception)


@pytest.mark.parametrize(
    ("texts", "options", "problem"),
    [
        (lambda text: [text[: len(text) // 2]], {}, "cut off"),
        (lambda text: [text, text], {}, "both in"),
        (lambda text: [text + text], {}, "both in"),
        (lambda text: [text.replace("'198.51.100.2'", "'banana'")], {}, "not an IP address"),
        (lambda text: [OPENING + CLOSING], {}, "no nova, neutron or cinder"),
        (lambda text: [text], {"skip": ["hv9"]}, "no host hv9"),
        (lambda text: [text], {"rename": {"hv1": "hv2"}}, "two hypervisors"),
        (lambda text: [re.sub(r"(?ms)^INSERT INTO .*?;$", "", text)], {}, "no rows"),
        (lambda text: [text.replace("'steady'", "'stemysqldump: [Warning] slow\nady'", 1)], {}, "interrupts"),
        (lambda text: [text.replace("USE `neutron`", "mysqldump: Got error: 1146\nUSE `neutron`")], {}, "an error"),
        (lambda text: [text.replace("INSERT INTO `ports`", "hello\nINSERT INTO `ports`")], {}, "neither SQL"),
    ],
)
def test_a_refusal_writes_nothing(tmp_path, texts, options, problem):
    with pytest.raises(BadInput, match=problem):
        converted(tmp_path, *texts(dump_text()), **options)
    assert not list(tmp_path.glob("out/*"))


def test_a_subnet_keeps_its_pools_and_gateway(tmp_path):
    subnets = table(
        "subnets", "id network_id cidr gateway_ip", "('a','n','10.0.0.0/24','10.0.0.1')", "('b','m','10.1.0.0/24',NULL)"
    )
    pools = table(
        "ipallocationpools",
        "subnet_id first_ip last_ip",
        "('a','10.0.0.20','10.0.0.29')",
        "('a','10.0.0.5','10.0.0.6')",
    )
    ips = table("ipallocations", "network_id ip_address port_id", "('n','10.0.0.5','p')")
    rows = converted(tmp_path, OPENING + whole(subnets + pools + ips) + CLOSING)["subnets"]
    assert [(row["gateway_ip"], row["allocation_pools"]) for row in rows] == [
        ("10.0.0.1", "10.0.0.20-10.0.0.29 10.0.0.5-10.0.0.6"),
        ("", "10.1.0.0-10.1.0.0"),
    ]


def test_a_migrated_volume_names_its_image(tmp_path):
    volumes = table("volumes", "deleted id host size attach_status _name_id", "(0,'v','s@a',1,'detached','image')")
    held = table("volume_attachment", "deleted volume_id instance_uuid attach_status", "(1,'v','vm','detached')")
    assert converted(tmp_path, OPENING + whole(volumes + held) + CLOSING)["volumes"][0]["backend_id"] == "image"


@pytest.mark.parametrize(("host", "roles"), [("net1", "storage switch"), ("hv1", "hypervisor storage")])
def test_a_machine_keeps_every_role(tmp_path, host, roles):
    merged = converted(tmp_path, dump_text(), rename={"ceph1": host})["hosts"]
    assert {row["host"]: row["roles"] for row in merged if row["roles"]} == {host: roles}
    shared = converted(tmp_path, dump_text().replace("ceph1@", f"{host}@"))["hosts"]
    assert [(row["kind"], row["roles"]) for row in shared] == [(row["kind"], row["roles"]) for row in merged]


def test_an_ovn_cloud_waits_for_an_agent_that_reads_ovn(tmp_path):
    hosts = converted(tmp_path, dump_text().replace("'openvswitch'", "'ovn'"))["hosts"]
    assert [(row["kind"], row["roles"]) for row in hosts if row["host"] == "ovn"] == [("switch", "ovn")]


def test_cells_may_share_a_name(tmp_path):
    def cell(vm, host):
        instances = table("instances", "deleted vm_state uuid host", f"(0,'active','{vm}','{host}')")
        return f"{OPENING}USE `nova`;\n{whole(instances)}{CLOSING}"

    for texts in ([cell("a", "hv1"), cell("b", "hv2")], [cell("a", "hv1") + cell("b", "hv2")]):
        assert [row["vm"] for row in converted(tmp_path, *texts)["vms"]] == ["a", "b"]


@pytest.mark.parametrize("before", ["-- MariaDB dump", "INSERT INTO `instances`", "USE `neutron`", r"\Z"])
@pytest.mark.parametrize(
    "warning",
    [
        "mysqldump: [Warning] Using a password on the command line interface can be insecure.",
        "/usr/bin/mysqldump: Deprecated program name. It will be removed in a future release",
        "Warning: A partial dump from a server that has GTIDs will by default include the GTIDs of all transactions",
        "mysqldump: Error: 'Access denied; you need the PROCESS privilege' when trying to dump tablespaces",
    ],
)
def test_a_warning_caught_in_the_file_changes_nothing(tmp_path, before, warning):
    noisy, count = re.subn(f"(?={before})", f"{warning}\n", dump_text(), count=1)
    assert count and converted(tmp_path, noisy) == converted(tmp_path, dump_text())


@pytest.mark.parametrize("name", ["backup", "db.dump", "all.sql.2027-01-05.gz"])
def test_a_dump_may_have_any_name(tmp_path, name):
    (tmp_path / name).write_bytes(DUMP.read_bytes())
    assert read_backup([tmp_path / name]).id == read_backup([tmp_path]).id == read_backup([DUMP]).id


def test_what_no_dump_holds_is_said(tmp_path):
    notes = " ".join(convert([DUMP], tmp_path).notes)
    assert all(f"`{column}`" in notes for column in ("rack", "racks", "registrar"))


@pytest.mark.parametrize("version", ["ccb0fa1a2252", "0123456789ab"])
def test_it_says_at_once_if_no_repair_will_be_written(tmp_path, version):
    (tmp_path / "dump.sql").write_text(dump_text().replace("ccb0fa1a2252", version))
    notes = [note for note in convert([tmp_path / "dump.sql"], tmp_path / "out").notes if "no repair" in note]
    assert ["nova is at 0123456789ab" in note for note in notes] == [True] * (version == "0123456789ab")


def test_under_ovn_each_host_of_neutrons_server_needs_an_agent(tmp_path):
    convert([DUMP.with_name("2025.1-ovn.sql.gz")], tmp_path)
    hosts = {row["host"]: (row["kind"], row["roles"]) for row in read_table(tmp_path, "hosts")}
    assert hosts["controller"] == ("switch", "neutron-server")
