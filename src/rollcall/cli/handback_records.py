"""What a hand-back leaves in its folder: the export, the changes and the customers' reports."""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from rollcall.cli import compare
from rollcall.cli.common import say
from rollcall.client import Client
from rollcall.model.errors import BadInput

_UNFINISHED = "unfinished"


def put_off(out: Path) -> None:
    """Notes that they are due, so that they can be written beside the release, or by the next command."""
    try:
        out.mkdir(parents=True, exist_ok=True)
        (out / _UNFINISHED).touch()
    except OSError as error:
        raise BadInput(f"cannot write to {out}: {error}", code="write-failed") from error


def are_due(out: Path) -> bool:
    """Returns whether they were put off, and have not been written since."""
    return (out / _UNFINISHED).exists()


def write(client: Client, out: Path, repair: Path | None) -> None:
    """Now, since standby's next backup takes the place of the incident's."""
    from rollcall.backup.withheld import LISTED, read_withheld
    from rollcall.cli.recovery_report import customers
    from rollcall.export.archive import unpack
    from rollcall.export.staging import staged_file
    from rollcall.replica.queries import accounts, diff

    _put_earlier_records_aside(out, client.status(allow_stale=False).generation)
    with ThreadPoolExecutor(1) as pool:
        exported = pool.submit(unpack, client.export(), out / "export")
        copy = compare.copy_of_the_ledger(client)
        exported.result()
    changes, told = diff.diff(copy, "", sys.maxsize).differences, accounts.accounts(copy)
    with staged_file(out / "changes.jsonl", b'{"kind":') as staged:
        staged.write_bytes(msgspec.json.Encoder().encode_lines(changes))
    customers.write_all(told, out / "customers", read_withheld(repair) if repair and (repair / LISTED).exists() else {})
    (out / _UNFINISHED).unlink(missing_ok=True)
    say(
        f"Wrote {out}: the export, {len(changes):,} changes and {len(told.accounts):,} customers' reports.", stderr=True
    )


class _Manifest(msgspec.Struct):
    generation: int


def generation_of(out: Path) -> int | None:
    """Returns the generation of the export in a hand-back's folder, if it has one."""
    try:
        return msgspec.json.decode((out / "export" / "manifest.json").read_bytes(), type=_Manifest).generation
    except (OSError, msgspec.DecodeError):
        return None


def _put_earlier_records_aside(out: Path, generation: int) -> None:
    """The store no longer has what another incident's say. The export moves last, since it dates the rest."""
    if (earlier := generation_of(out)) in (None, generation):
        return
    aside = out / f"generation-{earlier}"
    try:
        aside.mkdir(exist_ok=True)
        for name in ("customers", "changes.jsonl", "export"):
            if (out / name).exists():
                (out / name).rename(aside / name)
    except OSError as error:
        raise BadInput(f"cannot move the earlier records to {aside}: {error}", code="write-failed") from error
    say(f"Moved the records of an earlier hand-back to {aside}.", stderr=True)
