"""Hosts of up to 40,000 VMs or 200,000 addresses, against the clock: `python -m benchmarks.large_hosts`.

It runs the outside check's tests of large hosts with two limits that they otherwise widen. A scan must end within the
default `timeout_s` of 5 s, and a restarted replica must have replayed the churn within 60 s. Exits with 1 otherwise.
"""

import os
import sys

import pytest

TESTS = [
    "tests/outsider/test_bulk.py::test_exports_lists_and_diffs_follow_a_model_through_churn_and_restarts",
    "tests/outsider/test_bulk.py::test_rows_ended_in_bulk_disturb_no_other_host",
    "tests/outsider/test_exports.py",
]

if __name__ == "__main__":
    os.environ |= {"ROLLCALL_ALL_ESTATES": "1", "ROLLCALL_TIMED": "1"}
    sys.exit(pytest.main([*TESTS, "--durations=0", *sys.argv[1:]]))
