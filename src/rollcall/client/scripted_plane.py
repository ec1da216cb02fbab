"""A control plane that the operator's own script speaks for. docs/handback.md has its verbs."""

import contextlib
import subprocess
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import Literal

import msgspec

from rollcall.client import Client
from rollcall.client.control_plane import Forecast, Hosts, Settling
from rollcall.common.display import one_line
from rollcall.model.errors import BadInput
from rollcall.model.handback import Attempt, Duties, Proposal

_TIMEOUT_S = 120


class ScriptedPlane:
    kind: Literal["openstack", "script"] = "script"

    def __init__(self, script: Path) -> None:
        self._script = script.absolute()
        self._settling = Settling()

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

    def foresee(self, duties: Duties, batch: Proposal, store: Client) -> Forecast:
        """Returns no harm. Nothing says what such a daemon does on an empty host, so each is watched."""
        return Forecast(occupied=[*batch.daemons])

    def idle(self, duties: Duties, attempt: Attempt) -> list[str]:
        at_work = self._run("at-work", attempt.daemons)
        return [f"{host} is not at work" for host in attempt.daemons if host not in at_work]

    def has_done_first_round(self, duties: Duties, attempt: Attempt) -> bool:
        """Returns its word, a minute late so that the last changes have settled. Without one, the clock decides."""
        with contextlib.suppress(BadInput):  # It need not know the verb.
            lines = (f"{host} {int(duties.now - attempt.ran_at)}" for host in attempt.daemons)
            return self._settling.has_lasted(attempt, self._run("first-round", lines) >= attempt.daemons.keys())
        return False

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
