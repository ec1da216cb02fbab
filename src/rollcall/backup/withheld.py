"""The folder in which a repair of OpenStack lists the security rules that it withholds, for customers' reports."""

import hashlib
import re
from pathlib import Path
from typing import Literal

import msgspec

from rollcall.model.errors import BadInput

WITHHELD = "withheld"
LISTED = f"{WITHHELD}/projects.json"


class _Listing(msgspec.Struct):
    format: Literal[1]
    projects: dict[str, list[str]]


def file_stem(project: str) -> str:
    """Return a name for a project's file. No two projects share one, even where names ignore case."""
    if re.fullmatch(r"[a-z0-9][a-z0-9_-]{0,99}", project):
        return project
    return f"{re.sub(r'[^A-Za-z0-9]+', '_', project)[:60]}.{hashlib.sha256(project.encode()).hexdigest()[:16]}"


def listing(projects: dict[str, list[str]]) -> str:
    """Return the text of the list, given a sentence for each thing that is withheld from each project."""
    return msgspec.json.encode(_Listing(1, projects), order="sorted").decode()


def read_withheld(*repairs: Path) -> dict[str, list[str]]:
    """Return the sentences that these repairs' folders have for each project."""
    found: dict[str, list[str]] = {}
    for repair in repairs:
        try:
            projects = msgspec.json.decode((repair / LISTED).read_bytes(), type=_Listing).projects
        except (OSError, msgspec.DecodeError) as error:
            raise BadInput(f"{repair} is no repair of this release of Rollcall: {error}") from error
        found |= {project: list(dict.fromkeys([*found.get(project, ()), *its])) for project, its in projects.items()}
    return found
