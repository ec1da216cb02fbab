"""Rows that OpenStack 2025.1 really wrote, as patterns for the estate's."""

import gzip
import re
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path

DUMP = Path(__file__).parents[2] / "tests/openstack/data/2025.1-ovn.sql.gz"
# Every VM of the estate has these.
IMAGE, FLAVOR = "8e8fbbb4-e0b4-4e43-8892-b235ab268253", "357d12f6-614b-478a-86ce-f1117df200cf"
USER = "ac8d061742b747f2b6959a13be824406"
# One of the sample's VMs, and what it has. A row of the estate gives its own for these, wherever they stand.
VM, PROJECT = "9862c191-09a3-40ac-bd5d-8b61d5a93fff", "738ea0f0368b40728770da22c1e2dcc6"
VOLUME, ATTACHMENT = "5b42b9a2-acdd-4450-991a-63e762f7fd19", "2f99d66d-fc6b-4f1f-9ba2-61ece10cfbb7"
HOST, POOL = "hv1", "volumes/"

_VALUE = re.compile(r"'(?:[^'\\]|\\.)*'|[^,()]+")


@dataclass
class Table:
    columns: list[str]
    key: list[str]
    is_numbered: bool
    rows: list[str] = field(default_factory=list)

    def patterns(self, like, names):
        """A format for each row that `like` matches, or else for the first. `names` are columns and words above."""
        first = self.rows[:1] or [",".join(["NULL"] * len(self.columns))]
        for row in [row for row in self.rows if re.search(like, row)] if like else first:
            values = dict(zip(self.columns, _VALUE.findall(row.replace("{", "{{").replace("}", "}}")), strict=True))
            text = ",".join(f"{{{names.index(name)}}}" if name in names else values[name] for name in self.columns)
            for word in (name for name in names if name not in self.columns):
                text = text.replace(word, f"{{{names.index(word)}}}")
            yield f"({text})"


def statements(text):
    """Each of a dump's statements, with its database."""
    database = ""
    for statement in text.split(";\n"):
        if used := re.search(r"(?m)^USE `(\w+)`", statement):
            database = used[1]
        yield database, statement


def text():
    return gzip.decompress(DUMP.read_bytes()).decode()


@cache
def tables():
    found = {}
    for database, statement in statements(text()):
        if made := re.match(r"CREATE TABLE `(\w+)`", statement):
            key = re.findall(r"\w+", "".join(re.findall(r"PRIMARY KEY \((.*)\)", statement)))
            is_numbered = bool(re.search(r"`id` .* AUTO_INCREMENT", statement))
            found[f"{database}.{made[1]}"] = Table(re.findall(r"(?m)^  `(\w+)`", statement), key, is_numbered)
        elif filled := re.match(r"INSERT INTO `(\w+)`", statement):
            found[f"{database}.{filled[1]}"].rows += statement.splitlines()[1:]
    return found
