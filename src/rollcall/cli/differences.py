"""The file of `compare`'s findings, from which the operator copies those that a hand-back may go on despite.

Each finding has a line. Like ones stand under a heading, whose digest makes it a signature for exactly those.
A heading is written as a comment, so that a copy from which a line was deleted never signs for that line.
"""

import hashlib
from collections import defaultdict
from collections.abc import Collection
from pathlib import Path

from rollcall.common.display import one_line
from rollcall.export.staging import staged_file
from rollcall.model.errors import BadInput
from rollcall.model.tables import COLUMNS
from rollcall.model.views import Difference

FILE = "differences.txt"
FINDINGS = {"created": "only runs", "gone": "only in database", "changed": "differs", "unknown": "unknown"}
_TITLE = "# Rollcall's findings, format 1."
_ADVICE = (
    f"{_TITLE} A released daemon may make the machine follow the database in each of these.",
    "# Mend them. Or copy the lines that you accept into a file, for `rollcall handback --accept`.",
    '# To accept all that stand under a heading, copy that alone, without its "#".',
)
_MAX_BYTES = 1 << 30
_ANY_COLUMN = {name for names in COLUMNS.values() for name in names}


def details(each: Difference) -> str:
    """Returns what differs, why it is unknown, or else the thing's columns."""
    if each.change == "changed":
        sides = ((name, was or "(none)", each.after.get(name) or "(none)") for name, was in each.before.items())
        told = [f"{name}: {was} in the database, {now} on the machine" for name, was, now in sides]
        return "; ".join(filter(None, [*told, each.after.get("why")]))
    fields = each.after if each.after.keys() - {"why"} else each.before
    shown = (f"{name}={value}" for name, value in fields.items() if name in _ANY_COLUMN and value and name != each.kind)
    return "; ".join(filter(None, [" ".join(shown), each.after.get("why")]))


def _line(each: Difference) -> str:
    within = f" in {each.within}" * bool(each.within)
    return one_line(f"{each.kind} {each.id}{within}: {FINDINGS[each.change]}: {details(each)}").strip()


def _by_heading(found: Collection[Difference]) -> dict[str, dict[str, Difference]]:
    """Returns like findings by their lines, under the line that accepts them all."""
    unseen = {each.id for each in found if (each.kind, each.change) == ("host", "unknown")}
    alike = defaultdict[str, dict[str, Difference]](dict)
    for each in found:
        what = f"{each.kind} {FINDINGS[each.change]}"
        if each.change == "changed":
            what += f" in {', '.join(each.before)}" + ", and in what no machine shows" * ("why" in each.after)
        elif each.kind != "host" and (each.after.get("host") or each.before.get("host")) in unseen:
            what += ", on hosts that are unknown"
        alike[what][_line(each)] = each
    return {f"all {len(lines):,}: {what} [{_digest(lines)}]": lines for what, lines in sorted(alike.items())}


def summary(found: Collection[Difference]) -> list[str]:
    """Returns a line for each group of like findings, with the first of them."""
    return [f"{heading.rpartition(' [')[0]}, such as {min(alike)}" for heading, alike in _by_heading(found).items()]


def _digest(lines: Collection[str]) -> str:
    return hashlib.sha256("\n".join(sorted(lines)).encode()).hexdigest()[:24]


def write(found: Collection[Difference], path: Path) -> None:
    """Writes every finding, in place of an earlier such file."""
    lines = [*_ADVICE]
    for heading, alike in _by_heading(found).items():
        lines += [f"# {heading}", *(f"    {line}" for line in sorted(alike))] if len(alike) > 1 else alike
    with staged_file(path, _TITLE.encode()) as staged:
        staged.write_text("".join(f"{line}\n" for line in lines), "utf-8")


def read_accepted(path: Path, written: Path) -> set[str]:
    """Returns the lines of the operator's file, which must not be the one that is `written` anew at each refusal."""
    try:
        if written.exists() and path.samefile(written):
            raise BadInput(f"{path} is written anew at each run", next_step="Give a copy of the lines that you accept.")
        if path.stat().st_size > _MAX_BYTES:
            raise BadInput(f"{path} is over {_MAX_BYTES >> 30} GiB")
        return {line.strip() for line in path.read_text("utf-8-sig").splitlines()}
    except (OSError, UnicodeDecodeError) as error:
        next_step = "--accept takes a file of lines from `rollcall compare --out FILE`."
        raise BadInput(f"cannot read {path} as UTF-8 text: {error}", next_step=next_step) from error


def unsigned(found: Collection[Difference], accepted: Collection[str]) -> list[Difference]:
    """Returns the findings that no accepted line covers. A heading yields to any of its own lines."""
    groups = (
        alike for heading, alike in _by_heading(found).items() if heading not in accepted or alike.keys() & accepted
    )
    return [each for alike in groups for line, each in alike.items() if line not in accepted]
