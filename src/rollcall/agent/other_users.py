"""What the agents of a host's other users have obeyed in this boot.

Users cannot write in each other's folders, so each leaves its latest generation where all can read it. Any user can
leave anything there. So a copy counts only if it is root's, or if this site's key has signed it.
"""

import os
import stat
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from pathlib import Path

import msgspec

from rollcall.model.signed import Signed

_FOLDER = "rollcall-obeyed-1-"  # With the user's id.
_MOST_BYTES = 4096


def folder_in(place: Path) -> Path:
    return place / f"{_FOLDER}{os.geteuid()}"


def own(place: Path, name: str) -> Signed | None:
    """Returns what this user has left under this name."""
    found = _read(folder_in(place) / name)
    return found[1] if found and found[0] == os.geteuid() else None


def leave(place: Path, name: str, signed: Signed) -> None:
    """Raises `OSError` if it cannot, as when another user has taken the folder's name."""
    (folder := folder_in(place)).mkdir(exist_ok=True)
    if (found := folder.lstat()).st_uid != os.geteuid() or not stat.S_ISDIR(found.st_mode):
        raise PermissionError(f"{folder} is another user's")
    folder.chmod(0o755)
    (fresh := folder / f"{name}.{os.getpid()}.new").write_bytes(msgspec.json.encode(signed))
    fresh.chmod(0o644)
    fresh.replace(folder / name)


def left(places: Iterable[Path], name: str, is_ours: Callable[[Signed], object]) -> Iterator[Signed]:
    """Yields what other users have left under this name, as far as it can be believed."""
    for folder in (folder for place in places for folder in place.glob(f"{_FOLDER}*") if folder != folder_in(place)):
        if not folder.is_symlink() and (found := _read(folder / name)) and (found[0] == 0 or is_ours(found[1])):
            yield found[1]


def _read(path: Path) -> tuple[int, Signed] | None:
    """Returns the file's owner and content. A link or a pipe has none."""
    with (
        suppress(OSError, msgspec.DecodeError, UnicodeDecodeError),
        open(os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK), "rb") as file,
    ):
        if stat.S_ISREG((found := os.fstat(file.fileno())).st_mode):
            return found.st_uid, msgspec.json.decode(file.read(_MOST_BYTES), type=Signed)
    return None
