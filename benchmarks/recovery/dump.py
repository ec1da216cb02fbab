"""Adds an estate's rows to a small cloud's dump, as `mariadb-dump | gzip` would have written them."""

import gzip
import itertools
import re
from collections import defaultdict
from operator import itemgetter

from benchmarks.recovery import agent_rows, compute_rows, network_rows, sample
from benchmarks.recovery.estate import FIRST_NUMBER
from benchmarks.recovery.forks import in_forks

STATEMENT_BYTES = 1 << 20


def write_dump(path, base, estate):
    tables = compute_rows.tables(estate) | network_rows.tables(estate)
    tables |= {} if estate.has_ovn else agent_rows.tables(estate)
    parts = [(title.split()[0], like, rows) for title, (like, rows) in tables.items()]
    inserts = defaultdict(bytes)
    for (name, *_), packed in zip(parts, in_forks(lambda part: _inserts(*part), parts), strict=True):
        inserts[name] += packed
    *statements, (_, end) = sample.statements(base)
    with path.open("wb") as file:
        text = ""
        for database, statement in statements:
            filled = re.match(r"/\*!40000 ALTER TABLE `(\w+)` ENABLE KEYS", statement)
            if filled and (name := f"{database}.{filled[1]}") in inserts:
                file.write(gzip.compress(text.encode()) + inserts.pop(name))
                text = ""
            text += f"{statement};\n"
        file.write(gzip.compress((text + end).encode()))
    assert not inserts, f"the dump lacks {list(inserts)}"


def _inserts(name, like, rows):
    lines = [line for _, line in sorted(_lines(sample.tables()[name], like, rows), key=itemgetter(0))]
    step = STATEMENT_BYTES // len(lines[0]) if lines else 1
    batches = (",\n".join(lines[start : start + step]) for start in range(0, len(lines), step))
    head = f"INSERT INTO `{name.partition('.')[2]}` VALUES\n"
    return b"".join(gzip.compress(f"{head}{batch};\n".encode(), 6) for batch in batches)


def _lines(table, like, rows):
    """Each with its primary key."""
    patterns, numbers = {}, itertools.count(FIRST_NUMBER)
    for row in rows:
        if is_unnumbered := table.is_numbered and "id" not in row:
            row["id"] = 0
        if (names := tuple(row)) not in patterns:
            patterns[names] = list(table.patterns(like, names))
            assert patterns[names], f"the sample has no row like {like}"
        for pattern in patterns[names]:
            if is_unnumbered:
                row["id"] = next(numbers)
            values = (_literal(value) if name in table.columns else value for name, value in row.items())
            yield [row[column] for column in table.key if column in row], pattern.format(*values)


def _literal(value):
    if isinstance(value, str):
        return "'" + value.replace('"', '\\"') + "'"
    return "NULL" if value is None else int(value)
