"""The repair may read only declared columns, and something must write each of those."""

import ast
from pathlib import Path
from typing import get_args

import rollcall
from rollcall.model import columns

WRITERS = ("agent", "export", "model", "replica")


def test_each_is_named_by_an_agent_or_by_the_export():
    files = {file for package in WRITERS for file in (Path(rollcall.__file__).parent / package).rglob("*.py")}
    nodes = [node for file in files - {Path(columns.__file__)} for node in ast.walk(ast.parse(file.read_text()))]
    written = {node.value for node in nodes if isinstance(node, ast.Constant)}
    written |= {node.arg for node in nodes if isinstance(node, ast.keyword)}
    assert {name.removeprefix("attribute_") for name in get_args(columns.Column)} - written == set()
