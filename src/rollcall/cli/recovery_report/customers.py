"""The report for one customer: a page that can be sent as it is."""

import hashlib
import re
import time
from pathlib import Path

from rollcall.cli.recovery_report.page import templates
from rollcall.export.staging import staged_file
from rollcall.model.handback import Account, Accounts

SIGNATURE = b"<!doctype html>\n<!-- Rollcall customer's report"


def file_name(project: str) -> str:
    """No two projects share one, even where names ignore case."""
    if re.fullmatch(r"[a-z0-9][a-z0-9_-]{0,99}", project):
        return f"{project}.html"
    return f"{re.sub(r'[^A-Za-z0-9]+', '_', project)[:60]}.{hashlib.sha256(project.encode()).hexdigest()[:16]}.html"


def write(account: Account, is_cut: bool, out: Path) -> None:
    page = templates().get_template("customer.html.jinja").render(account=account, is_cut=is_cut, now=time.time())
    with staged_file(out, SIGNATURE) as staged:
        staged.write_text(page, "utf-8")


def write_all(told: Accounts, folder: Path) -> None:
    """An earlier run's report goes if there is no longer anything to tell that customer."""
    folder.mkdir(parents=True, exist_ok=True)
    pages = {folder / file_name(account.project): account for account in told.accounts}
    for path, account in pages.items():
        write(account, bool(told.deeds_dropped), path)
    for path in set(folder.glob("*.html")) - pages.keys():
        if path.read_bytes().startswith(SIGNATURE):
            path.unlink()
