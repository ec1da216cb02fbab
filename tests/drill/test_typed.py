"""A provision that an operator types is judged like any other."""

import json

from rollcall.drill.check import Promise, check
from tests.drill.handmade import drill


def typed(*words):
    return {"at": 4, "operator": ["provision", "--vcpus", "1", "--ram-mb=512", "--subnet", "front", *words]}


def test_an_operator_s_provisions_pass_and_a_false_record_of_them_fails(tmp_path):
    again = typed("--request", "order")
    out = drill(tmp_path, [typed("--ip", "10.0.0.50"), typed("--ip", "10.0.0.10"), typed("--json"), again, again])
    lines = out.lines("operator")
    assert [line["exit"] for line in lines] == [0, 3, 0, 0, 0]

    def broken(**changes):
        (out.folder / "operator.jsonl").write_text("\n".join(map(json.dumps, [lines[0] | changes, *lines[1:]])))
        return {verdict.promise for verdict in check(tmp_path / "estate", out.folder) if not verdict.ok}

    assert broken() == set()
    assert Promise.UNDISTURBED.value in broken(exit=3, stdout="")
    assert Promise.SAFE_GRANT.value in broken(stdout=lines[0]["stdout"].replace("10.0.0.50", "10.0.0.51"))
