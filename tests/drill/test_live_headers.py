"""An estate's live tables are read exactly, so a header in another form must be refused and not misread."""

import pytest

from rollcall.drill.estate import LiveTable
from rollcall.model.errors import BadInput


@pytest.mark.parametrize("header", ["vm, host, ram_mb", "vm,host,Ram Mb", "VM,HOST,RAM_MB", "vm;host;ram_mb"])
def test_another_spelling_of_a_header_is_refused_with_the_right_one(tmp_path, header):
    (path := tmp_path / "vms.csv").write_text(f"{header}\n{(';' if ';' in header else ',').join(['web', 'a', '1'])}\n")
    with pytest.raises(BadInput, match=r"line 1: .*vm,host,name"):
        LiveTable(path, "vms").rows()
