"""Turns a copy of a server's own files, as mariadb-backup makes for Kolla, into a dump."""

import os
import re
import shutil
import subprocess
import tempfile
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import BinaryIO

from rollcall.common import disk
from rollcall.common.display import one_line
from rollcall.database.mysql.client import find, program
from rollcall.database.mysql.scratch import scratch_server
from rollcall.database.unpacking import DAMAGE, XBSTREAM, decompressed
from rollcall.model.errors import BadInput

_LAYOUT = re.compile(r"^(innodb_(?:data_file_path|page_size|undo_tablespaces|checksum_algorithm))=(\S+)$", re.MULTILINE)


def write_dump(backups: Sequence[Path], out: Path) -> list[str]:
    """`backups` are a full one and then its increments, each a stream or a folder. None is changed.

    Returns the views that are left out, since they were broken already."""
    if out.exists():
        raise BadInput(f"{out} exists already", next_step="Choose a new file.")
    try:
        with tempfile.NamedTemporaryFile(prefix=".rollcall-partial-", dir=out.parent) as partial_dump:
            with scratch_server(partial(_prepare, backups)) as scratch:
                broken = scratch.broken_views()
                shutil.copyfile(scratch.dump(*(f"--ignore-table={view}" for view in broken)), partial_dump.name)
            disk.sync(partial_dump.name)
            os.link(partial_dump.name, out)
        disk.sync(out.parent)
    except OSError as error:
        raise BadInput(f"cannot write {out}: {error}", code="write-failed") from error
    return list(map(one_line, broken))


def _prepare(backups: Sequence[Path], data: Path) -> list[str]:
    """Makes a server's files of the backups, and returns the options under which it can open them."""
    for number, backup in enumerate(backups):
        folder = data.with_name(f"increment-{number}") if number else data
        try:
            _unpack(backup, folder)
        except (EOFError, *DAMAGE) as error:
            raise BadInput(f"cannot read {backup}: {error}") from error
        _decompress(backup, folder)
        # mbstream takes a stream that ends between two files for whole. This file comes last.
        if not any((folder / f"{tool}_info").exists() for tool in ("xtrabackup", "mariadb_backup")):
            raise BadInput(f"{backup} is cut off, or is no backup by mariadb-backup")
        increment = [f"--incremental-dir={folder}"] * bool(number)
        prepare = ("--no-defaults", "--prepare", f"--target-dir={data}", *increment, *_layout(data))
        _run(backup, "mariadb-backup", *prepare)
    return _layout(data)


def _layout(data: Path) -> list[str]:
    """Returns the backup's own settings on the form of its files. Any others could load code or write elsewhere."""
    saved = data / "backup-my.cnf"
    found = dict(_LAYOUT.findall(saved.read_text(errors="replace"))) if saved.exists() else {}
    # The backup has all files in its own folder, wherever the server kept them.
    return [f"--{name}={re.sub('[^;]*/', '', value)}" for name, value in found.items()]


def _decompress(backup: Path, folder: Path) -> None:
    """Undoes mariadb-backup's own --compress, if it was used."""
    if not any(folder.glob("*_info.qp")):
        return
    if not find("qpress"):
        raise BadInput(
            f"{backup} was made with --compress, and qpress, which undoes that, is not installed",
            next_step="Install qpress, which MariaDB's and Percona's repositories have, and run this again.",
        )
    _run(backup, "mariadb-backup", "--no-defaults", "--decompress", "--remove-original", f"--target-dir={folder}")


def _unpack(backup: Path, folder: Path) -> None:
    if backup.is_dir():
        shutil.copytree(backup, folder, dirs_exist_ok=True)
        return
    folder.mkdir(exist_ok=True)
    with backup.open("rb") as file:
        if not (stream := decompressed(file)).peek().startswith(XBSTREAM):
            raise BadInput(
                f"{backup} is no stream of mariadb-backup", next_step="Unpack an archive, and give the folder."
            )
        _run(backup, "mbstream", "--extract", f"--directory={folder}", given=stream)


def _run(backup: Path, name: str, *arguments: str, given: BinaryIO | None = None) -> None:
    with tempfile.TemporaryFile() as output:
        process = subprocess.Popen([program(name), *arguments], stdin=subprocess.PIPE, stdout=output, stderr=output)
        with suppress(BrokenPipeError), process:
            if given and process.stdin:
                shutil.copyfileobj(given, process.stdin)
        if process.wait():
            output.seek(0)
            raise BadInput(
                f"{name} fails on {backup}",
                evidence=[one_line(line[:500]) for line in output.read().decode(errors="replace").splitlines()[-3:]],
                next_step="Use the version of MariaDB that wrote it, and give the full backup before its increments.",
            )
