"""Where semicolons part a list, a spreadsheet heeds only the quotes of the first field."""

import re

import pyarrow as pa
import pytest

from rollcall.export import files


@pytest.mark.parametrize("name", ["x;=1+1;", "x; +1", 'x;"=1+1";', "x\n=1+1", "x\t@a", "=1;=2"])
def test_no_cell_is_a_formula_under_any_separator(name):
    line = bytes(files._inert_lines(pa.record_batch({"vm": ["v"], "name": [name]}))).decode()
    assert [cell for cell in re.split("[,;\t\n]", line) if re.match(r'[ "]*[=+@-]', cell)] == []
