"""A standby's trial: the repair and its verification, from a forecast. It leaves a verdict, and no SQL."""

import tempfile
from collections.abc import Collection
from pathlib import Path

from rollcall.client.standby import trial_note
from rollcall.model.errors import BadInput, Refused
from rollcall.model.requests import NoteTrial
from rollcall.openstack.repair.steps import REPORT, write_files, write_repair
from rollcall.openstack.verify.steps import DIFFERENCES, verify


def try_repair(
    forecast: Path,
    dumps: list[Path],
    *,
    northbound: Path | None = None,
    isolated: Collection[str] = (),
    mend: Path | None = None,
    accept: Path | None = None,
    out: Path | None = None,
) -> NoteTrial:
    """Whatever would stop the real repair fails the trial. `out` gets the report and the differences."""
    with tempfile.TemporaryDirectory(prefix="rollcall-trial-") as scratch:
        repair = Path(scratch)
        try:
            write_repair(forecast, dumps, repair, isolated=isolated, northbound=northbound)
            locked = verify(forecast, dumps, repair, None, northbound, mend, accept).locked
            note = trial_note(True, "the repair verifies", [f"It would lock {vm}" for vm in locked])
        except (BadInput, Refused) as error:
            if error.code == "northbound-outdated":  # The cloud has changed since the copy, which says nothing.
                raise
            note = trial_note(False, error.message.replace(f"{scratch}/", ""), error.evidence)
        if out:
            write_files(out, {name: _lines(repair / name) for name in (REPORT, DIFFERENCES)})
    return note


def _lines(path: Path) -> list[str]:
    return path.read_text("utf-8").splitlines() if path.exists() else []
