"""Making writes durable."""

import os
from pathlib import Path


def sync(path: str | Path) -> None:
    """Flush a file's content, or a directory's names."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_upwards(folder: Path) -> None:
    """Flush a directory, and those above it on its file system, any of which may be new."""
    folder = folder.resolve()
    for each in (folder, *folder.parents):
        if each.stat().st_dev != folder.stat().st_dev or not os.access(each, os.R_OK | os.W_OK):
            return
        sync(each)


def keep_names(folder: Path, names: set[str]) -> None:
    """Make the folder hold an empty file for each, and no other."""
    folder.mkdir(parents=True, exist_ok=True)
    present = {path.name for path in folder.iterdir()}
    for name in names - present:
        (folder / name).touch()
    for name in present - names:
        (folder / name).unlink(missing_ok=True)
    sync(folder)
    sync(folder.parent)
