"""A control plane that the operator's own script speaks for. docs/handback.md has its four verbs."""

import subprocess
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import Literal

import msgspec

from rollcall.client.control_plane import Hosts
from rollcall.common.display import one_line
from rollcall.model.errors import BadInput
from rollcall.model.handback import Duties

_TIMEOUT_S = 120


class ScriptedPlane:
    kind: Literal["openstack", "script"] = "script"

    def __init__(self, script: Path) -> None:
        self._script = script.absolute()

    def begin(self) -> None:
        """Does nothing, since the script has its own records of requests."""

    def close(self, hosts: Hosts) -> None:
        self._run("close", hosts)

    def open(self, hosts: Hosts) -> None:
        self._run("open", hosts)

    def open_all(self, hosts: Collection[str]) -> None:
        self._run("open", hosts)

    def unstarted(self) -> list[str]:
        """Returns nothing. A script whose daemons cannot wait for their control plane fails `close` until it is up."""
        return []

    def idle(self, duties: Duties) -> list[str]:
        at_work = self._run("at-work", duties.daemons)
        return [f"{host} is not at work" for host in duties.daemons if host not in at_work]

    def asked_for(self, duties: Duties) -> set[str]:
        numbered = {str(number): each for number, each in enumerate(duties.questions, 1)}
        asked = (
            {name: value for name, value in msgspec.structs.asdict(each).items() if name not in ("index", "since")}
            | {"id": number, "within_s": round(duties.within_s(each)) + 1}
            for number, each in numbered.items()
        )
        known = self._run("asked", (msgspec.json.encode(each).decode() for each in asked))
        return {each.id for number, each in numbered.items() if number in known}

    def _run(self, verb: str, lines: Iterable[str]) -> set[str]:
        """Returns the lines that it prints."""
        given = "".join(f"{line}\n" for line in lines)
        try:
            done = subprocess.run(
                [self._script, verb], input=given, capture_output=True, encoding="utf-8", timeout=_TIMEOUT_S
            )
        except (OSError, UnicodeDecodeError, subprocess.TimeoutExpired) as error:
            raise BadInput(f"cannot run `{self._script} {verb}`: {error}") from error
        if done.returncode:
            raise BadInput(f"`{self._script} {verb}` gave {done.returncode}: {one_line(done.stderr.strip()[-500:])}")
        return {line.strip() for line in done.stdout.splitlines()}
