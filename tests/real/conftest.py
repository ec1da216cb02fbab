"""These tests need root and the lab's namespaces. run.sh provides both; plain pytest leaves them out."""

import os

import pytest

from tests.real.lab.nodes import lab_folder

collect_ignore_glob = [] if os.environ.get("ROLLCALL_REAL") == "1" else ["*"]
pytest.register_assert_rewrite("tests.real.cloud")


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    """A failure comes with the last words of Rollcall's processes, since their logs end with the lab."""
    report = yield
    if report.failed:
        logs = lab_folder() / "logs"
        for log in sorted([*logs.glob("*-agent.log"), *logs.glob("*-replica-*.log")]):
            report.sections.append((log.name, "\n".join(log.read_text(errors="replace").splitlines()[-15:])))
    return report
