import shutil
import subprocess
from pathlib import Path

import pytest


@pytest.mark.skipif(not shutil.which("promtool"), reason="Prometheus's promtool is not on PATH")
def test_each_shipped_rule_fires_and_none_when_all_is_well():
    cases = Path(__file__).with_name("alerts_test.yml")
    ran = subprocess.run(["promtool", "test", "rules", cases], capture_output=True, text=True)
    assert ran.returncode == 0, ran.stdout + ran.stderr
