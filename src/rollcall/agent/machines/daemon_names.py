"""The names by which an operator may know a process."""

import os
import re
from itertools import pairwise

from rollcall.agent.machines.processes import Process

_PYTHON = re.compile(r"(platform-)?python[\d.]*|pypy[\d.]*")
_INTERPRETER = re.compile(r"(ruby|perl|php|node|nodejs|lua|tclsh|mono|dotnet)[\d.]*")
_JAVA = ("java", "jsvc", "jsvc.exec")
SHELLS = ("sh", "bash", "dash", "ksh", "zsh")
# They start one program and end with it. The first three stop themselves when it is stopped.
WRAPPERS = ("sudo", "su", "runuser", "timeout", "flock", "tini", "dumb-init", "catatonit")
_CLASS_PATH = ("-cp", "-classpath", "--class-path", "-p", "--module-path")
# The options whose value is the next word.
_OF_PYTHON, _OF_OTHERS = ("-W", "-X"), ("-I", "-r", "--require", "-d")
_OF_JSVC = ("-user", "-home", "-wait", "-pidfile", "-outfile", "-errfile", "-procname", "-cwd", "-umask")
_OF_JAVA = (*_CLASS_PATH, *_OF_JSVC, "--add-opens", "--add-exports", "--add-modules", "--add-reads")


def of_daemon(process: Process) -> set[str]:
    """Its program, or what that interprets: a script, a module, a jar or a class."""
    program, *rest = words(process)
    if program in _JAVA:
        main = _first_operand(rest, _OF_JAVA)
        paths = [
            main,
            *(path for option, value in pairwise(rest) if option in _CLASS_PATH for path in value.split(":")),
        ]
        parts = {part.removesuffix(".jar") for path in paths for part in path.split("/")}  # A package's folder, too.
        return (parts | {program, os.path.basename(main), main.rpartition(".")[2]}) - {"", "jar"}
    if _PYTHON.fullmatch(program):
        return _of_script(_first_operand(rest, _OF_PYTHON))
    return {program} - {""} | (
        _of_script(_first_operand(rest, _OF_OTHERS)) if _INTERPRETER.fullmatch(program) else set()
    )


def main_name(process: Process) -> str:
    """Returns the one of its names that tells most, or nothing if it has none."""
    program, *rest = words(process)
    names = {os.path.basename(_first_operand(rest, _OF_JAVA))} if program in _JAVA else of_daemon(process)
    return max(names - {program} or names, key=len, default="")


def is_nameless(process: Process) -> bool:
    """Returns whether it is a Python that runs code from its command line, as multiprocessing's workers are."""
    return bool(_PYTHON.fullmatch(words(process)[0])) and not of_daemon(process)


def of_launcher(process: Process) -> set[str]:
    """A shell script's. It may only have started the daemon."""
    program, *rest = words(process)
    return _of_script(_first_operand(rest, ("-o",))) if program in SHELLS else set()


def words(process: Process) -> list[str]:
    """Neutron rewrites its title to `NAME (ORIGINAL COMMAND)`."""
    first, *rest = (process.arguments[0].split() if len(process.arguments) == 1 else process.arguments) or [""]
    return [os.path.basename(first).rstrip(":"), *rest]


def _first_operand(rest: list[str], with_value: tuple[str, ...]) -> str:
    """None follows the code that is given on the command line."""
    for before, word in pairwise(["", *rest]):
        if word == "-c":
            break
        if not word.startswith(("-", "@")) and before not in with_value:
            return word
    return ""


def _of_script(path: str) -> set[str]:
    name = os.path.basename(path).rstrip(":")
    return {name, re.sub(r"\.(py|pyc|rb|pl|php|js|lua|tcl|sh|exe|dll)$", "", name)} - {""}
