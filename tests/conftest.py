import contextlib
import os
import shutil
import signal
import sys
from pathlib import Path

import pytest

# A run started in the background inherits an ignored SIGINT, and so would the programs that tests send Ctrl-C to.
signal.signal(signal.SIGINT, signal.default_int_handler)

# As the command line does. Otherwise numpy starts a spinning thread for each core, in every process that a test starts.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

# A seeded test is the same in each run only if its sets keep their order. The processes that it starts each get their
# own order, as real ones do.
if "PYTEST_XDIST_WORKER" in os.environ:
    os.environ.pop("PYTHONHASHSEED", None)
    # Linux shares the processor among sessions. All workers in one would get no more than a drill's single replica.
    with contextlib.suppress(PermissionError):  # It leads one already.
        os.setsid()

SIMULATED = [
    Path(__file__).parent / name
    for name in (
        "backup",
        "estate",
        "ledger",
        "openstack",
        "scenarios",
        "sim",
        "work",
    )
]
SIMULATED += [Path(__file__).parent / "log" / f"test_{name}.py" for name in ("model", "simulation", "spares")]


def _without_kernel_copies(folder):
    """Agents keep their generation in /run under their folder's path, and pytest uses its paths again."""
    from rollcall.agent import kernel_copy

    def forget():
        for place in kernel_copy.PLACES:
            shutil.rmtree(kernel_copy.folder_for(folder, place), ignore_errors=True)

    forget()
    yield folder
    forget()


@pytest.fixture(scope="session", autouse=True)
def _base_folder(tmp_path_factory):
    yield from _without_kernel_copies(tmp_path_factory.getbasetemp())


@pytest.fixture
def tmp_path(tmp_path):
    yield from _without_kernel_copies(tmp_path)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol():
    """Tests use the same names for their hosts, and each has machines of its own."""
    from rollcall.agent import kernel_copy, other_users

    os.environ[kernel_copy.MACHINE_VARIABLE] = os.urandom(8).hex()
    registers = {place: kernel_copy.register_for(place) for place in kernel_copy.PLACES}
    try:
        return (yield)
    finally:
        for place, register in registers.items():
            shutil.rmtree(register, ignore_errors=True)
            for path in other_users.folder_in(place).glob(f"{register.name}-*"):
                path.unlink(missing_ok=True)


def pytest_itemcollected(item):
    if any(map(item.path.is_relative_to, SIMULATED)):
        item.add_marker("simulated")


def pytest_runtest_logreport(report):
    """Tells of a worker's failure at once, and not only when the whole suite has ended."""
    if report.failed and hasattr(report, "node"):
        errors = [line[:300] for line in report.longreprtext.splitlines() if line.startswith(("E ", "[XPASS"))]
        print(f"\nFailed: {report.nodeid}", *errors[:8], sep="\n", file=sys.stderr, flush=True)
