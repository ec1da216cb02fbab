"""Checks a drill's output against its estate, knowing only the documented promises and formats.

It imports nothing from the rest of Rollcall, so that a mistake there cannot hide itself here.
"""

from pathlib import Path

from rollcall.drill.check import outcome
from rollcall.drill.check.dataplane import DataPlane
from rollcall.drill.check.export import Export
from rollcall.drill.check.files import PLAIN_BACKUP, Files, Unreadable
from rollcall.drill.check.fleet import END, Fleet
from rollcall.drill.check.handback import HandBack
from rollcall.drill.check.harm import Harm
from rollcall.drill.check.provisions import Provisions
from rollcall.drill.check.reads import Reads
from rollcall.drill.check.rules import Rules
from rollcall.drill.check.scopes import Scopes
from rollcall.drill.check.subnets import Subnets
from rollcall.drill.check.truth import Truth
from rollcall.drill.check.verdicts import Promise, Tally, Verdict
from rollcall.drill.check.view import View

__all__ = ["PLAIN_BACKUP", "Promise", "Verdict", "check"]


def check(estate: Path, out: Path) -> list[Verdict]:
    """One verdict on each promise, or only a failed one on the output if that cannot be read."""
    tally = Tally()
    try:
        files = Files(estate, out)
    except Unreadable as error:
        tally.require(Promise.OUTPUT, False, str(error))
        return [tally.verdicts[Promise.OUTPUT]]
    outcome.check_record(files, tally)
    fleet = Fleet(files)
    truth = Truth(files, fleet)
    plane = DataPlane(truth, tally)
    plane.check()
    rules = Rules(truth, Subnets(truth))
    Provisions(rules, plane, tally).check()
    harm = Harm(rules, plane, tally)
    harm.check_grants()
    scopes, end = Scopes(rules), View(fleet, END, END)
    Reads(rules, scopes, tally).check()
    # A store that ends without a quorum gives no export, but what it said before must still have been right.
    tally.require(Promise.OUTPUT, files.scopes, "There is no export, or it lists no scopes")
    if files.scopes:
        Export(rules, end, tally).check()
        scopes.check_export(end, tally)
        harm.check_complete_scopes(end)
        outcome.check_figures(fleet, end, tally)
    return [*tally.verdicts.values(), *(HandBack(estate, out).check() if (estate / "handback.json").exists() else ())]
