"""The settings of one of OpenStack's daemons, from the files as that daemon sees them."""

import configparser
from collections.abc import Iterable, Mapping
from itertools import pairwise
from pathlib import Path
from string import Template

from rollcall.agent.machines import daemon_names, paths, processes
from rollcall.agent.machines.processes import Process

UNREADABLE = (configparser.Error, UnicodeError)


def seen_by(pid: int | str, path: Path | str) -> Path:
    return Path(paths.seen_by(pid, path) if Path(path).is_absolute() else f"/proc/{pid}/cwd/{path}")


def masters(daemon: str) -> list[Process]:
    """Its processes but for their workers, whose titles name no files."""
    found = {each.pid: each for each in processes.find(lambda each: daemon in daemon_names.of_daemon(each))}
    return [each for pid, each in found.items() if found.keys().isdisjoint(processes.ancestors(pid))]


def named_files(process: Process) -> list[str]:
    """And folders. A title that neutron has rewritten ends in a bracket."""
    words = [word for each in daemon_names.words(process) for word in each.rstrip(")]").split("=", 1)]
    return [value for option, value in pairwise(words) if option in ("--config-file", "--config-dir")]


def section(name: str, places: Iterable[Path]) -> dict[str, str]:
    """Later files win, as with oslo.config. One that is missing is passed over."""
    values: dict[str, str] = {}
    for file in (each for path in places for each in (sorted(path.glob("*.conf")) if path.is_dir() else [path])):
        parser = configparser.ConfigParser(strict=False, interpolation=None, default_section="")
        parser.read(file, "utf-8")
        for found in (each for each in parser.sections() if each.lower() == name.lower()):
            values |= {option: value.strip("\"'") for option, value in parser[found].items()}
    return values


def folder(values: Mapping[str, str], option: str) -> Path | None:
    """None if it depends on something that the files do not say."""
    path = Template(values[option]).safe_substitute(values)
    return Path(path) if path.startswith("/") and "$" not in path else None
