"""The report for one customer: a page that can be sent as it is."""

import time
from collections.abc import Mapping, Sequence
from pathlib import Path

from rollcall.backup.withheld import file_stem
from rollcall.cli.recovery_report.page import templates
from rollcall.export.staging import staged_file
from rollcall.model.handback import Account, Accounts

SIGNATURE = b"<!doctype html>\n<!-- Rollcall customer's report"


def write(account: Account, is_cut: bool, out: Path, withheld: Sequence[str] = ()) -> None:
    """Write the page. `withheld` are the sentences about the project's security rules, from a repair."""
    template = templates().get_template("customer.html.jinja")
    with staged_file(out, SIGNATURE) as staged:
        staged.write_text(template.render(account=account, is_cut=is_cut, withheld=withheld, now=time.time()), "utf-8")


def write_all(told: Accounts, folder: Path, withheld: Mapping[str, list[str]] | None = None) -> None:
    """An earlier run's report goes if there is no longer anything to tell that customer."""
    folder.mkdir(parents=True, exist_ok=True)
    withheld = withheld or {}
    accounts = {project: Account(project=project, changes=[], deeds=[]) for project in withheld if project}
    accounts |= {account.project: account for account in told.accounts}
    pages = {folder / f"{file_stem(project)}.html": account for project, account in accounts.items()}
    for path, account in pages.items():
        write(account, bool(told.deeds_dropped), path, withheld.get(account.project, ()))
    for path in set(folder.glob("*.html")) - pages.keys():
        if path.read_bytes().startswith(SIGNATURE):
            path.unlink()
