"""The folder that a drill writes."""

import json
import shutil
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from rollcall.drill.check.files import PLAIN_BACKUP
from rollcall.drill.conductor import Record
from rollcall.drill.load import Line
from rollcall.drill.results import write_lines
from rollcall.model.errors import BadInput

_ALWAYS = ("export", "after", "history.jsonl", "commands.jsonl", "timings.json", "played.jsonl", "operator.jsonl")
_PROMISED = ("settled_s", "first_provision_s", "connect_s", "rows_resent", "queue_items", "replica_peak_mib")


def clear(out: Path, estate: Path | None) -> None:
    """Remove what an earlier drill wrote, and nothing else. With no `estate`, make room for a generated one."""
    stale = [out / name for name in (*_ALWAYS, PLAIN_BACKUP)] + [
        *out.glob("logs/replica-*.log"),
        out / "logs" / "agents.log",
    ]
    if (out / "operator.jsonl").exists():
        stale.append(out / "operator")
    if (out / "handback" / "steps.jsonl").exists():
        stale.append(out / "handback")
    if estate is None and (out / "estate").exists():
        if any((out / "estate").iterdir()) and not (out / "estate" / "planted.json").exists():
            raise BadInput(f"{out / 'estate'} is not a generated estate. Nothing was changed.", next_step="Use --out.")
        stale.append(out / "estate")
    if estate and any(estate.resolve().is_relative_to(path.resolve()) for path in stale):
        raise BadInput(f"the drill would overwrite the estate {estate}. Nothing was changed.", next_step="Use --out.")
    try:
        for path in stale:
            if path.is_dir() and not path.is_symlink():
                shutil.rmtree(path)
            else:
                path.unlink(missing_ok=True)
        (out / "logs").mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise BadInput(f"cannot write to {out}: {error}") from error


def write_record(out: Path, record: Record) -> dict[str, Any]:
    """Returns the timings."""
    write_lines(out / "history.jsonl", record.history)
    write_lines(out / "operator.jsonl", record.operator)
    write_lines(out / "played.jsonl", sorted(record.played, key=lambda line: line["line"]))
    created = [line for line in record.history if line.get("outcome") == "created"]
    timings = dict.fromkeys(_PROMISED) | record.timings
    timings["first_provision_s"] = min((line["done"] for line in created), default=None)
    timings["read_ms"] = _percentiles([line for line in record.history if line.get("state")])
    timings["provision_ms"] = _percentiles(created)
    timings["unfinished"] = record.unfinished or None
    write_timings(out, timings)
    return timings


def crashes(logs: Path) -> dict[str, int]:
    """How many tracebacks each log holds. A supervisor restarts what crashes, so nothing else would show them."""
    counts = {path.name: path.read_bytes().count(b"Traceback (most recent") for path in sorted(logs.glob("*.log"))}
    return {name: count for name, count in counts.items() if count}


def keep_failure(out: Path, violations: Sequence[str]) -> Path:
    """Copy all but the tables to a folder that no later drill removes."""
    kept = Path(tempfile.mkdtemp(prefix=time.strftime("failed-%Y%m%d-%H%M%S-"), dir=out))
    (kept / "violations.txt").write_text("".join(f"{violation}\n" for violation in violations), "utf-8")
    for path in [out / name for name in _ALWAYS] + [*out.glob("logs/*")]:
        if path.is_file():
            shutil.copy(path, kept)
    return kept


def write_timings(out: Path, timings: dict[str, Any]) -> None:
    (out / "timings.json").write_text(json.dumps(timings, indent=2) + "\n")


def _percentiles(lines: Sequence[Line]) -> dict[str, float] | None:
    spans = sorted(1000 * (line["done"] - line["sent"]) for line in lines)
    if not spans:
        return None
    ranks = {"p50": len(spans) // 2, "p99": len(spans) * 99 // 100, "max": -1}
    return {"count": len(spans)} | {name: round(spans[rank], 1) for name, rank in ranks.items()}
