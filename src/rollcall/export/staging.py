"""Output that appears whole or not at all, and never costs what was there before."""

import os
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from rollcall.common import disk
from rollcall.model.errors import BadInput
from rollcall.model.tables import COLUMNS

# What an earlier export can have left in its folder.
_OURS = {f"{table}.{suffix}" for table in (*COLUMNS, "scopes") for suffix in ("csv", "jsonl")}
_ELSEWHERE = "Export to a new or empty folder."
_EXTRAS = {"manifest.json", "epoch.txt", "for-spreadsheets.txt"}


@contextmanager
def staged_folder(target: Path) -> Iterator[Path]:
    """Yield an empty folder that takes the place of `target`, which may be missing, empty or an earlier export."""
    target = target.resolve()
    with _beside(target) as scratch:
        _check_replaceable(target)
        (new := scratch / "new").mkdir()
        yield new
        for path in (*new.iterdir(), new):
            disk.sync(path)
        _check_replaceable(target)
        if target.exists():
            _check_same_format(new, target)
            _swap(new, target)
        else:
            new.rename(target)


@contextmanager
def staged_file(target: Path, signature: bytes, offset: int = 0) -> Iterator[Path]:
    """Yield a path at which to write the new `target`. Only a file that has `signature` at `offset` is replaced."""
    target = target.resolve()
    if target.exists() and not target.is_file():
        raise BadInput(f"{target} is not a regular file; this format is written as one file")
    with _beside(target) as scratch:
        if target.exists():
            with target.open("rb") as file:
                if (head := file.read(offset + len(signature))) and head[offset:] != signature:
                    raise BadInput(f"{target} exists and is not an export in this format. Nothing was changed.")
        yield (new := scratch / target.name)
        disk.sync(new)
        if target.exists():
            shutil.copymode(target, new)
        new.replace(target)


@contextmanager
def _beside(target: Path) -> Iterator[Path]:
    try:
        target.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(prefix=".rollcall-partial-", dir=target.parent) as scratch:
            yield Path(scratch)
        disk.sync(target.parent)
    except OSError as error:
        raise BadInput(f"cannot write {target}: {error}", code="write-failed") from error


def _swap(new: Path, target: Path) -> None:
    # Outside the scratch folder, so that no clean-up can take the only copy with it.
    earlier = target.with_name(f"{target.name}.earlier{new.parent.name.removeprefix('.rollcall-partial')}")
    shutil.copymode(target, new)
    target.rename(earlier)
    try:
        new.rename(target)
    except BaseException:
        earlier.rename(target)
        raise
    disk.sync(target.parent)
    shutil.rmtree(earlier)


def _check_replaceable(target: Path) -> None:
    if not target.exists():
        return
    if not target.is_dir():
        raise BadInput(f"{target} is a file; this format is written as a folder")
    if target == Path.cwd() or os.path.ismount(target):
        raise BadInput(f"{target} is the working directory or a mount point; export to a new folder inside it")
    names = {path.name for path in target.iterdir()}
    # A backup has the same tables but no manifest, and must never be overwritten.
    if foreign := (names - _OURS - _EXTRAS if "manifest.json" in names else names):
        raise BadInput(
            f"{target} holds {min(foreign)}, which is not from an earlier export. Nothing was changed.",
            next_step=_ELSEWHERE,
        )


def _check_same_format(new: Path, target: Path) -> None:
    """An exact export may be somebody's only backup, which a spreadsheet is no substitute for."""
    ours, earlier = ({path.name for path in folder.iterdir()} for folder in (new, target))
    if earlier and ours != earlier:
        raise BadInput(f"{target} holds an export in another format. Nothing was changed.", next_step=_ELSEWHERE)
