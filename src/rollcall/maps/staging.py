"""The temporary tables in which a map's repair finds what it is to change."""

from collections.abc import Iterable, Iterator

from rollcall.database.session import Session, Statement, Value
from rollcall.maps import ranges
from rollcall.maps.cloud import Reading, Row
from rollcall.maps.identity import uuid_of
from rollcall.maps.mapfile import ID, Map
from rollcall.maps.numbering import Numbering
from rollcall.maps.plan import Plan
from rollcall.maps.reading import blaming

_OF_ITS_VM = "vm uuid domain"
_SPAN = "family first_ip last_ip first_hex last_hex first_number last_number"
TABLES = {
    table: columns.split()
    for table, columns in {
        "projects": "action project",
        "hosts": "action host kind rack vcpus ram_mb",
        "subnets": f"action subnet network cidr prefix_length gateway_ip {_SPAN}",
        "vms": f"action {_OF_ITS_VM} host name project vcpus ram_mb power locked why name_taken",
        "ports": f"action port {_OF_ITS_VM} network mac",
        "ips": f"action subnet ip family ip_hex ip_number port mac {_OF_ITS_VM} shared",
        "volumes": "action volume host size_gb project multiattach path locked why",
        "attachments": f"action volume path {_OF_ITS_VM} device",
        "withheld": f"action subnet {_SPAN}",
        "released": f"action subnet {_SPAN}",
        "deleted": f"action {_OF_ITS_VM}",
        "leap": f"leap {' '.join(f'last_{column}' for column in ID.values())}",
    }.items()
}
_FLAGS = ("locked", "name_taken", "shared", "multiattach")
_NUMBERS = ("vcpus", "ram_mb", "size_gb", "family", "prefix_length", "ip_number", "first_number", "last_number")
_LONG = ("name", "why", "path")
# The read, and its column, whose type each of these has.
_LIKE = {column: (table, column) for table, column in ID.items()} | {
    **dict.fromkeys(("ip", "first_ip", "last_ip"), ("ips", "ip")),
    "uuid": ("vms", "uuid"),
    "mac": ("ports", "mac"),
}


def mark_taken_names(map: Map, plan: Plan, dump: Reading, session: Session) -> None:
    """Sets `name_taken` of each VM whose new name the database's collation takes for another VM's."""
    old = dump.rows["vms"]
    renamed = [row for id, row in plan.rows["vms"].items() if row["name"] != old.get(id, Row())["name"]]
    if not (renamed and dump.has("vms", "name")):
        return
    with blaming(map, section := map.reads["vms"]):
        session.execute(session.creating("rc_names", {"n": "bigint", "name": session.long_text_type}))
        for statement in session.filling("rc_names", ("n", "name"), enumerate(row["name"] for row in renamed)):
            session.execute(*statement)
        new = session.cast("name", session.type_of(section.query, "name"))
        names = f"SELECT -1 AS n, r.name FROM ({section.query}) r UNION ALL SELECT n, {new} FROM rc_names"
        places = f"SELECT n, row_number() OVER (PARTITION BY name ORDER BY n) AS place FROM ({names}) a"
        for (at,) in session.texts(f"SELECT n FROM ({places}) b WHERE n >= 0 AND place > 1"):
            renamed[int(at)]["name_taken"] = "true"


def staging(map: Map, plan: Plan, numbering: Numbering, dump: Reading, session: Session) -> dict[str, list[Statement]]:
    """Returns the statements that make and fill each table."""
    types = dict.fromkeys(_FLAGS, "boolean") | dict.fromkeys((*_NUMBERS, *TABLES["leap"]), "bigint")
    types |= dict.fromkeys(_LONG, session.long_text_type)
    for column, (table, own) in _LIKE.items():
        if dump.has(table, own):
            with blaming(map, map.reads[table]):
                types[column] = session.type_of(map.reads[table].query, own)
    statements = {}
    for table, rows in _Rows(plan, numbering, dump).all().items():
        name, columns = f"rc_{table}", TABLES[table]
        values = ([_value(column, row[column]) for column in columns] for row in rows)
        create = session.creating(name, {column: types.get(column, session.text_type) for column in columns})
        statements[name] = [Statement(create), *session.filling(name, columns, values)]
        statements[name] += [Statement(each) for each in session.analyzing([name])]
    return statements


def _value(column: str, text: str) -> Value:
    return text == "true" if column in _FLAGS else text or None


class _Rows:
    """The plan's rows under the ids that they are to get, each with the further columns that help to find things."""

    def __init__(self, plan: Plan, numbering: Numbering, dump: Reading) -> None:
        self._plan, self._numbering, self._dump = plan, numbering, dump

    def all(self) -> dict[str, Iterable[Row]]:
        plan, last = self._plan, self._numbering.last
        leap = Row({f"last_{ID[table]}": str(id) for table, id in last.items()}, leap=str(self._numbering.leap))
        tables: dict[str, Iterable[Row]] = {table: rows.values() for table, rows in plan.rows.items()}
        tables |= {
            "subnets": map(self._subnet, tables["subnets"]),
            "vms": map(self._with_its_vm, tables["vms"]),
            "ports": map(self._with_its_vm, tables["ports"]),
            "ips": map(self._address, plan.ips),
            "attachments": map(self._attachment, plan.attachments.values()),
            "withheld": self._ranges(plan.withheld, "add"),
            "released": self._ranges(plan.released, "remove"),
            "deleted": (vm.but(action="remove", uuid=uuid_of(vm)) for vm in plan.deleted),
            "leap": [] if self._numbering.is_idle else [leap],
        }
        return {table: map(self._numbered, rows) for table, rows in tables.items()}

    def _row(self, table: str, id: str) -> Row:
        return self._plan.rows[table].get(id) or self._dump.rows[table].get(id, Row())

    def _numbered(self, row: Row) -> Row:
        ids = self._numbering.ids
        return row.but(**{column: ids[column][row[column]] for column in ids if row[column] in ids[column]})

    def _with_its_vm(self, row: Row) -> Row:
        vm = self._row("vms", row["vm"])
        return row.but(uuid=uuid_of(vm), domain=vm["domain"])

    def _subnet(self, row: Row) -> Row:
        return row.but(prefix_length=row["cidr"].partition("/")[2], **_span(*ranges.usable(row["cidr"])))

    def _address(self, row: Row) -> Row:
        port, forms = self._row("ports", row["port"]), _forms(ranges.number(row["ip"]))
        row = row.but(ip=row["spelling"] or row["ip"], family=forms["family"], ip_hex=forms["hex"])
        return self._with_its_vm(row.but(ip_number=forms["number"], mac=port["mac"], vm=port["vm"]))

    def _attachment(self, row: Row) -> Row:
        return self._with_its_vm(row.but(path=self._row("volumes", row["volume"])["path"]))

    def _ranges(self, subnets: dict[str, list[ranges.Span]], action: str) -> Iterator[Row]:
        for subnet, spans in subnets.items():
            for first, last in spans:
                row = Row(_span(first, last), action=action, subnet=subnet)
                spelling = self._dump.pool.get((subnet, row["first_ip"])) if first == last else ""
                yield row.but(first_ip=spelling, last_ip=spelling) if spelling else row


def _forms(number: int) -> dict[str, str]:
    ip = ranges.address(number)
    if ":" in ip:
        return {"ip": ip, "family": "6", "hex": f"{number % 2**128:032x}", "number": ""}
    return {"ip": ip, "family": "4", "hex": f"{number:08x}", "number": str(number)}


def _span(first: int, last: int) -> dict[str, str]:
    ends = {
        f"{end}_{form}": value for end, at in (("first", first), ("last", last)) for form, value in _forms(at).items()
    }
    return ends | {"family": ends["first_family"]}
