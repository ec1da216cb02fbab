"""The whole incident with real processes, under crashes and load; and that its checker sees each kind of fault."""

import json
import re
import shutil
import subprocess
import sys

from rollcall.drill.check import handback

# A file of the output, what to replace in it, and the promise that this breaks.
FORGERIES = [
    ("records/export/vms.csv", r".*,newcomer,.*\n", "", handback.CLOSED),
    ("history.jsonl", '"created"', '"refused"', handback.CLOSED),
    ("steps.jsonl", '"totals":{"host":{', '"totals":{"host":{"gone":1,', handback.COMPARED),
    ("steps.jsonl", r'"held":\[[^]]*]', '"held":[]', handback.WATCHED),
    ("steps.jsonl", '"phase":"standby"', '"phase":"settled"', handback.STANDBY),
    ("commands.jsonl", '"accepted":false', '"accepted":true', handback.FENCED),
    ("after/volumes.csv", r"[^\n]+\n\Z", "", handback.UNDISTURBED),
    ("history.jsonl", '"live"', '"absent"', handback.UNDISTURBED),
    ("records/customers/newcomer.html", "</html>", "{stopped}", handback.REPORTED),
]


def test_from_standby_to_standby_with_every_promise_kept(tmp_path):
    options = "--script", "incident", "--seed", "1", "--scale", "0.1", "--out", tmp_path
    done = subprocess.run([sys.executable, "-m", "rollcall", "drill", *options], capture_output=True, text=True)
    assert done.returncode == 0 and handback.WATCHED in done.stdout, done.stdout + done.stderr
    cast = json.loads((tmp_path / "estate/handback.json").read_text())
    for name, old, new, promise in FORGERIES:
        path = shutil.copy(forged := tmp_path / "handback" / name, tmp_path / "genuine")
        forged.write_text(re.sub(old, new.replace("{stopped}", cast["stopped"]), forged.read_text()))
        verdicts = handback.HandBack(tmp_path / "estate", tmp_path).check()
        assert promise in [each.promise for each in verdicts if not each.ok], name
        shutil.copy(path, forged)
