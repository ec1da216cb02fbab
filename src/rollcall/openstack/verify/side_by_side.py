"""Applies a repair's script to each database at once, in small transactions. See journal/applying-the-repair.md.

An interruption leaves half a repair. So this is only for databases that no service can find.
"""

import hashlib
import re
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, pairwise

from rollcall.database.mysql import sql
from rollcall.database.mysql.client import Server
from rollcall.model.errors import BadInput
from rollcall.openstack.repair.steps import PREMISES

MENDED = "\n\n-- Mended by the operator\n"  # What follows is anybody's SQL. Before it, each line is a statement.
_START, _END = "\nSTART TRANSACTION;\n", "\nCOMMIT;\n"
# Group Replication refuses a transaction of over 150 MB. No statement of ours writes more than about 5 MB.
_STATEMENTS_PER_COMMIT = 16
_ROWS_PER_SLICE = 20_000
_NAME = "`(?:[^`]|``)+`"
_OF_EVERY_ROW = re.compile(rf"UPDATE ({_NAME}\.{_NAME}) SET `?\w+`? = [\w +]+;")
_TOKEN = re.compile(
    r"""'(?:[^'\\]|\\.)*'|"(?:[^"\\]|\\.)*"|(?:--\s|#)[^\n]*|/\*(?!M?!).*?\*/"""
    rf"|(?<![.\w$])(?P<use>USE\s+)?(?P<name>{_NAME}|[\w$]+)(?P<dot>\s*\.)?",
    re.DOTALL | re.IGNORECASE,
)


class SideBySide:
    def __init__(self, script: str, what: str, prefix: str = "", begun: str = "") -> None:
        """The databases that it names are on the server under that `prefix`. `what` names the script in an error.

        `begun` is what `begin` has returned for some script. If this one starts as that did, only its rest is left."""
        head, start, rest = script.partition(_START)
        body, end, tail = rest.rpartition(_END)
        if not (start and end):
            raise BadInput(f"{what} is cut off, or is no repair of this release of Rollcall")
        body, mended, mending = body.partition(MENDED)
        self.databases: set[str] = set()  # Those that its own statements name.
        self._what, self._prefix = what, prefix
        self._own = head.partition(f"\n{PREMISES}")[2] + start, body
        length = int(size) if (size := begun.partition(":")[0]).isdecimal() else 0
        self.begun = begun if begun == self._word(length) and body[length : length + 1] in "\n" else ""
        if self.begun:
            head, body = "", body[length:]
        first = [line for line, _ in self._statements(head)]
        guards = max((at + 1 for at, line in enumerate(first) if line.startswith("DROP TEMPORARY ")), default=0)
        self._guards, self._preparations = first[:guards], first[guards:]
        self._lanes = _lanes(list(self._statements(body)))
        self._last = mended + mending + end + tail

    def check(self, server: Server) -> None:
        """Runs the script's guards, which change nothing."""
        self._run(server, self._guards)

    def begin(self, server: Server) -> str:
        """Runs all that follows the guards, up to any mending or else the COMMIT. Returns a word that stands for it."""
        self._apply_lanes(server)
        return self._word(len(self._own[1]))

    def _word(self, length: int) -> str:
        head, body = self._own
        return f"{length}:{hashlib.sha256((head + body[:length]).encode()).hexdigest()}"

    def _apply_lanes(self, server: Server) -> None:
        self._run(server, self._preparations)
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda lane: self._run(server, _in_transactions(server, lane)), self._lanes))

    def apply(self, server: Server) -> None:
        """Runs all that follows the guards."""
        self._apply_lanes(server)
        present = {name for (name,) in server.select(["schema_name"], "information_schema.schemata")}
        self._run(server, [_START, _TOKEN.sub(lambda token: self._renamed(token, present), self._last)])

    def _run(self, server: Server, statements: Iterator[str] | list[str]) -> None:
        try:
            server.execute((f"{each}\n" for each in chain(sql.SESSION, statements)), self._what)
        except BadInput as error:  # The client's count of lines is not the script's.
            raise BadInput(re.sub(r" at line \d+", "", error.message), code=error.code) from None

    def _statements(self, text: str) -> Iterator[tuple[str, set[str]]]:
        """Yields each with the databases that it names. Our literals double their quotes, so a count finds them."""
        for line in text.split("\n"):
            if not line or line.startswith("--"):
                continue
            parts, named, quotes = line.split("`.`"), set(), 0
            for at, part in enumerate(parts[:-1]):
                quotes += part.count("'")
                if not quotes % 2:
                    before, _, database = part.rpartition("`")
                    parts[at] = f"{before}`{self._prefix}{database}"
                    named.add(database)
            self.databases |= named
            yield "`.`".join(parts), named

    def _renamed(self, token: re.Match[str], present: set[str]) -> str:
        name = self._prefix + (token["name"] or "").strip("`")
        if not (token["use"] or token["dot"]) or name not in present:
            return token[0]
        return f"{token['use'] or ''}{sql.name(name)}{token['dot'] or ''}"


def _lanes(statements: list[tuple[str, set[str]]]) -> list[list[str]]:
    """Returns lists that share no database. A statement that names none stays with the one before it."""
    joined: dict[str, frozenset[str]] = {}
    for named in {frozenset(named) for _, named in statements}:
        group = named.union(*(joined.get(name, ()) for name in named))
        joined |= dict.fromkeys(group, group)
    lanes: dict[frozenset[str], list[str]] = {}
    group = frozenset()
    for line, names in statements:
        group = joined[min(names)] if names else group
        lanes.setdefault(group, []).append(line)
    return list(lanes.values())


def _in_transactions(server: Server, lane: list[str]) -> Iterator[str]:
    yield "SET autocommit = 0;"
    for count, statement in enumerate((each for line in lane for each in _slices(server, line)), 1):
        yield statement + "\nCOMMIT;" * (count % _STATEMENTS_PER_COMMIT == 0)
    yield "COMMIT;"


def _slices(server: Server, statement: str) -> list[str]:
    """Returns an update of every row as several, each for a range of the table's key. Any other stays as it is."""
    if not (found := _OF_EVERY_ROW.fullmatch(statement)) or " WHERE " in statement:
        return [statement]
    keys = server.execute([f"SHOW KEYS FROM {found[1]} WHERE Key_name = 'PRIMARY';"], "reading a key").splitlines()
    key = sql.name(keys[1].split("\t")[4])
    numbered = f"(SELECT {key}, ROW_NUMBER() OVER (ORDER BY {key}) AS n FROM {found[1]}) AS numbered"
    edges = server.select([f"CAST({key} AS CHAR)"], f"{numbered} WHERE n % {_ROWS_PER_SLICE} = 0 ORDER BY n")
    tests = ["FALSE", *(f"{key} <= {sql.literal(edge)}" for (edge,) in edges), "TRUE"]
    return [f"{statement[:-1]} WHERE NOT ({below}) AND {within};" for below, within in pairwise(tests)]
