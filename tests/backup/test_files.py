"""Files as people save them give the clean file's result, or a refusal with the file, line and cause."""

import pytest

from rollcall.backup import read_backup, read_rows, sheet
from rollcall.model import blocks
from rollcall.model.errors import BadInput
from rollcall.model.tables import row_fields

HEADER = "volume,host,size_gb,project,multiattach,owner\n"
ROWS = "v1,st1,8,café,true,\nv2,st1,,,false,ann\n"
CLEAN = HEADER + ROWS
SAVED = {
    "byte-order mark": "\ufeff" + CLEAN,
    "CRLF": CLEAN.replace("\n", "\r\n"),
    "CR": CLEAN.replace("\n", "\r"),
    "no last line end": CLEAN.rstrip(),
    "semicolons": CLEAN.replace(",", ";"),
    "tabs": CLEAN.replace(",", "\t"),
    "Excel's hint": "sep=;\n" + CLEAN.replace(",", ";"),
    "spaces after commas": CLEAN.replace(",", ", "),
    "quoted": "".join('"' + line.replace(",", '","') + '"\n' for line in CLEAN.splitlines()),
    "reordered": "".join(",".join(line.split(",")[::-1]) + "\n" for line in CLEAN.splitlines()),
    "header style": " Volume , HOST,Size GB,Project,Multi-Attach,OWNER\n" + ROWS,
    "wrapped header": 'volume,host,"size\ngb",project,multiattach,owner\n' + ROWS,
    "blank rows": "\n" + CLEAN.replace("\n", "\n\n,,,,,\n  \n"),
    "title": "Volume\nSaved by ann, 3 May\n,,,,,\n" + CLEAN,
    "padded title": "Volumes,,,,,\n" + CLEAN,
    "repeated header": CLEAN.replace("v2", HEADER + "v2"),
    "trailing commas": CLEAN.replace("\n", ",\n"),
    "trailing commas on one row": CLEAN.replace("true,", "true,,, "),
    "trailing commas on the header": HEADER.replace("\n", ",,\n") + ROWS,
    "spaces before quotes": CLEAN.replace("café", '"café"').replace(",", ", "),
    "data frame": f",{HEADER}0,v1,st1,8.0,café,True,\n1,v2,st1,,,False,ann\n",
    "total": CLEAN + "Total,,8,,,\n",
    "flags": CLEAN.replace("true", "yes").replace("false", "0"),
    "NULL": HEADER + "v1,st1,8,café,TRUE,NULL\nv2,st1,NULL,NULL,NULL,ann\n",
    "backslash N": HEADER + "v1,st1,8,café,t,\\N\nv2,st1,\\N,\\N,f,ann\n",
}


@pytest.fixture(params=[16, 1 << 20], ids=["many-pieces", "one-piece"], autouse=True)
def piece_bytes(request, monkeypatch):
    monkeypatch.setattr(sheet, "PIECE_BYTES", request.param)


def save(folder, **files):
    folder.mkdir(exist_ok=True)
    for table, text in files.items():
        (folder / f"{table}.csv").write_bytes(text if isinstance(text, bytes) else text.encode())
    return folder


def column(folder, table, name):
    return [row_fields(table, row).get(name, "") for row in blocks.decode(read_backup([folder]).blocks)[table]]


@pytest.mark.parametrize("form", SAVED)
def test_saved_forms_give_the_clean_result(tmp_path, form):
    clean, saved = save(tmp_path / "a", volumes=CLEAN), save(tmp_path / "b", volumes=SAVED[form])
    assert read_rows(saved / "volumes.csv", "volumes") == [
        ("v1", "st1", "8", "café", "true", ""),
        ("v2", "st1", "", "", "false", "owner\x1fann"),
    ]
    assert read_backup([saved]).id == read_backup([clean]).id


@pytest.mark.parametrize(
    ("text", "line", "cause"),
    [
        (CLEAN + "\n\nv3,st1,ten,,,\n", 6, "size_gb: 'ten' is not a whole number"),
        ("Title\n" + CLEAN + 'v3,st1,1,"two\nlines",,\nv4,st1,1,,maybe,\n', 7, "not true or false"),
        (CLEAN + "v3,st1,4.000,,,\n", 4, "not a whole number"),
        (CLEAN + ",st1,1,,,\n", 4, "volume: it is empty"),
        (CLEAN + "\\N,st1,1,,,\n", 4, "volume: it is empty"),
        (CLEAN + "v3,st", 4, "2 fields, but the header has 6; the file seems to be cut off"),
        (CLEAN + "v3,st1,1,a,b,true,\n".replace("true,", "true,x"), 4, "7 fields"),
        (CLEAN + 'v3,st1,1,,,"open\nv4,st1,1,,,\n', 4, "quote"),
        (CLEAN + '"v3"x,st1,1,,,\n', 4, "quote"),
        (CLEAN + "v3,st1,1,a\0b,,\n", 4, "NUL"),
        (CLEAN + f"v3,st1,1,,,{'x' * 70_000}\n", 4, "over 65536"),
        ((HEADER + "v,,,,,\n" * 99).encode() + "v,,,é,,\n".encode("latin-1"), 101, "not UTF-8"),
        (CLEAN.encode("utf-16"), 1, "not UTF-8"),
        (ROWS, 1, "no header with the column volume"),
        (ROWS + CLEAN, 1, "the header is below it"),
        ("volume,host,host\n", 1, "twice"),
        ("é" * 2**20, 1, "no table"),
        ("volume,,host\nv1,x,st1\n", 2, "no name"),
        (CLEAN + "\n  \nv3,st1,1,,,,,\n\nv4,st1,x,,,\n", 8, "not a whole number"),
        (CLEAN.replace(",", ", ") + ' \nv3, st1, 1, "a, b", maybe, \n', 5, "not true or false"),
        (CLEAN.encode() + b"v3,\xe9\n", 4, "not UTF-8"),
        (CLEAN + f"v3,st1,1,,,{'x' * (sheet.MAX_LINE_BYTES + (2 << 20))}\n", 4, "huge"),
        (CLEAN + 'v3,st1,1,,,"' + "x\n" * 2**20 + '"\n', 4, "huge"),
    ],
    ids=range(23),
)
def test_a_malformed_file_refuses_the_whole_backup(tmp_path, text, line, cause):
    with pytest.raises(BadInput, match=f"volumes.csv, line {line}: .*{cause}"):
        read_backup([save(tmp_path, vms="vm\nv\n", volumes=text)])


def test_ids_stay_exact_even_when_spelled_null(tmp_path):
    ids = ["null", "NULL", "007", "1e3", "a b", "None"]
    ports = "port,vm\n" + "".join(f"p{n},{vm}\n" for n, vm in enumerate([*ids, "", "\\N"]))
    save(tmp_path, vms="vm,name\n" + "".join(f"{vm},{vm}\n" for vm in ids), ports=ports)
    assert column(tmp_path, "vms", "vm") == column(tmp_path, "vms", "name") == ids
    assert column(tmp_path, "ports", "vm") == [*ids, "", ""]
    assert [row[2] for row in read_rows(tmp_path / "ports.csv", "ports")] == [*ids, "", ""]


def test_null_that_refers_to_no_id_is_empty(tmp_path):
    save(tmp_path, hosts="host,rack\nh,r1\n", subnets="subnet,network,cidr,racks,registrar\ns,,10.0.0.0/8,NULL,null\n")
    assert column(tmp_path, "subnets", "racks") == column(tmp_path, "subnets", "registrar") == [""]


def test_null_as_both_an_id_and_nothing_is_ambiguous(tmp_path):
    save(tmp_path, vms="vm,vcpus\nNULL,NULL\n", ports="port,vm\np1,\np2,NULL\n")
    with pytest.raises(BadInput, match=r"ports.csv, line 3: vm is NULL, .* both as an id and for an empty value"):
        read_backup([tmp_path])


@pytest.mark.parametrize(
    ("files", "cause"),
    [
        ({}, "no table that Rollcall knows"),
        ({"instances.csv": "uuid\n1\n", "links.csv": "host,peer\n"}, "no table that Rollcall knows"),
        ({"vms.csv": ""}, "blank"),
        ({"vms.csv": "vm\n", "ips.xlsx": "PK"}, "save it as ips.csv"),
        ({"vms.csv": "vm\n", "vms.tsv": "vm\n"}, "both hold"),
        ({"epoch.txt": "seven"}, "epoch.txt, line 1"),
        ({"subnets.csv": "subnet\ns\n"}, "needs a cidr"),
    ],
)
def test_a_folder_is_never_mistaken_for_an_empty_cloud(tmp_path, files, cause):
    for name, text in files.items():
        (tmp_path / name).write_text(text)
    with pytest.raises(BadInput, match=cause):
        read_backup([tmp_path])


@pytest.mark.parametrize(("name", "text", "epoch"), [("VMs.CSV", "vm,host", 0), ("epoch.txt", "\ufeff7\r\n", 7)])
def test_an_empty_backup_is_one_that_says_so(tmp_path, name, text, epoch):
    (tmp_path / name).write_text(text, "utf-8")
    backup = read_backup([tmp_path])
    assert (backup.blocks, backup.epoch, sum(backup.rows.values())) == ([], epoch, 0)


def test_stale_contradictions_are_kept_and_change_the_id(tmp_path):
    before = read_backup([save(tmp_path, vms="vm,host\nv,a\nv,a\n")]).id
    assert column(save(tmp_path, vms="vm,host\nv,a\nv,a\nv,b\n"), "vms", "host") == ["a", "a", "b"]
    assert read_backup([tmp_path]).id != before


def test_unfinished_work_is_dropped_from_a_backup_only(tmp_path):
    save(
        tmp_path,
        vms="vm,task_state,queued_for_delete,evacuateTo,migration_target,status,labels,quota_pending\n"
        "a,deleting,1,hv2,hv3,pending_delete,pending=yes,4\nb,,0,,,active,,\n",
    )
    backup = read_backup([tmp_path])
    assert [row[-1] for row in blocks.decode(backup.blocks)["vms"]] == [
        "labels\x1fpending=yes\x1equota_pending\x1f4",
        "status\x1factive",
    ]
    assert sum("unfinished work" in note and "from 1 rows" in note for note in backup.notes) == 5
    assert row_fields("vms", read_rows(tmp_path / "vms.csv", "vms")[0])["task_state"] == "deleting"


def test_rows_keep_their_order_and_text_wherever_the_file_is_cut(tmp_path):
    names = ['a\n,"b', '5" disk', "\r\n\r\n", "plain"] * 5
    cells = [name if name[0] in "5p" else '"' + name.replace('"', '""') + '"' for name in names]
    save(tmp_path, vms="vm,name\n" + "".join(f"v{n},{cell}{',' * (n % 3)}\n\n" for n, cell in enumerate(cells)))
    assert [(row[0], row[2]) for row in read_rows(tmp_path / "vms.csv", "vms")] == [
        (f"v{n}", name) for n, name in enumerate(names)
    ]
