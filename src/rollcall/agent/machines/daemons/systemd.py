"""Asks this machine's systemd about its units, if it has one."""

import contextlib
import os
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path
from typing import NamedTuple

from rollcall.agent.machines import programs

_RUN = Path("/run/systemd/system")  # It exists if systemd has booted the machine: sd_booted(3).
_GUARD = "rollcall-hold.conf"
_ANSWER_WITHIN_S, _RELOAD_WITHIN_S = 4, 8
_DEPENDANTS = ("BoundBy", "ConsistsOf", "RequiredBy", "RequisiteOf", "PropagatesStopTo")


class Listed(NamedTuple):
    unit: str
    state: str
    phase: str
    is_queued: bool  # A job to start it is waiting, as for another unit.


def services() -> list[Listed]:
    """Returns the services that are active, have failed or have a job."""
    lines = _systemctl("list-units", "--type=service", "--plain", "--no-legend", "--full").splitlines()
    rows = (words for words in map(str.split, lines) if len(words) > 4)
    return [Listed(row[0], row[2], row[3], row[4] in ("start", "restart")) for row in rows]


def show(units: Collection[str], *properties: str) -> dict[str, dict[str, str]]:
    """Returns these properties of each unit. One that systemd does not give is empty."""
    names, found = sorted(units), {}
    text = _systemctl("show", "-p", ",".join(("Id", *properties)), "--", *names) if names else ""
    for unit, block in zip(names, text.split("\n\n") if text else (), strict=False):
        found[unit] = values = dict.fromkeys(properties, "")
        for name, _, value in (line.partition("=") for line in block.splitlines()):
            values[name] = f"{values.get(name, '')} {value}".strip()
    return found


def main_process(unit: str) -> int:
    """Returns 0 if the service has none."""
    return int(show([unit], "MainPID").get(unit, {}).get("MainPID") or 0)


def killed_with(unit: str) -> dict[str, bool]:
    """Returns the control group of each unit that stops with this one, and whether its processes are then killed."""
    groups, seen, units = {}, set[str](), {unit}
    while units:
        seen |= units
        shown = show(units, "ControlGroup", "KillMode", *_DEPENDANTS)
        for name, each in shown.items():
            if each["ControlGroup"]:  # Another unit's main process may itself be a guest, and is killed in any mode.
                groups[each["ControlGroup"]] = name != unit or each["KillMode"] not in ("process", "none")
        units = {other for each in shown.values() for kind in _DEPENDANTS for other in each[kind].split()} - seen
    return groups


def restart(units: Collection[str]) -> None:
    if units:
        _systemctl("restart", "--no-block", "--", *sorted(units))


def guard(held: Mapping[str, Iterable[int]]) -> None:
    """Has systemd kill these processes of each service when it stops that, if they are still held.

    It would otherwise send SIGTERM and then SIGCONT, and the daemon would finish its old work. A guard that is left
    behind does nothing, and none outlasts the boot. A hold is good without one, so a failure is passed over.
    """
    with contextlib.suppress(OSError, programs.ProgramFailed):
        units = [unit for unit, each in show(held, "LoadState").items() if each["LoadState"] == "loaded"]
        for unit in units:
            script = (
                f"for p in {' '.join(map(str, sorted(held[unit])))}; do grep -qs ^State:.T /proc/$$p/status && "
                "grep -qsF /%n /proc/$$p/cgroup && kill -KILL $$p; done; exit 0"
            )
            (folder := _RUN / f"{unit}.d").mkdir(exist_ok=True)
            (folder / _GUARD).write_text(f"[Service]\nExecStop=-+/bin/sh -c '{script}'\n")
        if units:
            _systemctl("daemon-reload", within_s=_RELOAD_WITHIN_S)


def unguard() -> None:
    """Removes every guard."""
    with contextlib.suppress(OSError, programs.ProgramFailed):
        if guards := list(_RUN.glob(f"*.d/{_GUARD}")):
            for each in guards:
                each.unlink()
            _systemctl("daemon-reload", within_s=_RELOAD_WITHIN_S)


def _systemctl(*words: str, within_s: float = _ANSWER_WITHIN_S) -> str:
    """Returns nothing where there is no systemd. One that does not answer makes the agent blind."""
    if not os.path.isdir(_RUN):
        return ""
    try:
        return programs.run(["systemctl", *words], within_s).decode(errors="replace")
    except programs.ProgramFailed as error:
        if error.started:
            raise
        return ""
