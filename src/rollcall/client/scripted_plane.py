"""A control plane that the operator's own script, or map, speaks for. docs/handback.md has its verbs."""

import contextlib
import subprocess
from collections.abc import Callable, Collection, Iterable
from pathlib import Path
from typing import Any, Literal

import msgspec

from rollcall.client import Client
from rollcall.client.control_plane import Forecast, Hosts, Settling
from rollcall.common.display import one_line
from rollcall.model.errors import BadInput
from rollcall.model.handback import Attempt, Duties, Proposal

_TIMEOUT_S = 120
Item = dict[str, Any]
Speaker = Callable[[str, list[Item]], set[str]]  # Takes a verb with its items, and returns the hosts or ids named.
_UNTOLD = ("index", "since", "unheld")  # Of a question.


class ScriptedPlane:
    kind: Literal["openstack", "script"] = "script"

    def __init__(self, speak: Speaker) -> None:
        self._speak, self._settling = speak, Settling()

    def begin(self) -> None:
        """Does nothing, since the control plane has its own records of requests."""

    def close(self, hosts: Hosts) -> None:
        self._speak("close", _items(hosts))

    def keep_closed(self) -> None:
        """Does nothing, since its mark must do that by itself."""

    def open(self, hosts: Hosts) -> None:
        self._speak("open", _items(hosts))

    def open_all(self, hosts: Collection[str]) -> None:
        self._speak("open", _items(hosts))

    def unstarted(self) -> list[str]:
        """Returns nothing. A script whose daemons cannot wait for their control plane fails `close` until it is up."""
        return []

    def unready(self) -> list[str]:
        return []

    def foresee(self, duties: Duties, batch: Proposal, store: Client) -> Forecast:
        """Returns no harm. Nothing says what such a daemon does on an empty host, so each is watched."""
        return Forecast(occupied=[*batch.daemons])

    def idle(self, duties: Duties, attempt: Attempt) -> list[str]:
        at_work = self._speak("at-work", _items(attempt.daemons))
        return [f"{host} is not at work" for host in attempt.daemons if host not in at_work]

    def has_done_first_round(self, duties: Duties, attempt: Attempt) -> bool:
        """Returns its word, a minute late so that the last changes have settled. Without one, the clock decides."""
        with contextlib.suppress(BadInput):  # It need not know the verb.
            done = self._speak("first-round", _items(attempt.daemons, within_s=int(duties.now - attempt.ran_at)))
            return self._settling.has_lasted(attempt, done >= attempt.daemons.keys())
        return False

    def asked_for(self, duties: Duties) -> set[str]:
        numbered = {str(number): each for number, each in enumerate(duties.questions, 1)}
        asked = [
            {name: value for name, value in msgspec.structs.asdict(each).items() if name not in _UNTOLD}
            | {"id": number, "within_s": round(duties.within_s(each)) + 1}
            for number, each in numbered.items()
        ]
        known = self._speak("asked", asked)
        return {each.id for number, each in numbered.items() if number in known}


def _items(hosts: Iterable[str], **more: int) -> list[Item]:
    return [{"host": host, **more} for host in hosts]


def run_script(script: Path, verb: str, items: list[Item]) -> set[str]:
    """Returns the lines that it prints."""
    lines = (
        msgspec.json.encode(each).decode() if verb == "asked" else " ".join(map(str, each.values())) for each in items
    )
    given = "".join(f"{line}\n" for line in lines)
    try:
        done = subprocess.run(
            [script.absolute(), verb], input=given, capture_output=True, encoding="utf-8", timeout=_TIMEOUT_S
        )
    except (OSError, UnicodeDecodeError, subprocess.TimeoutExpired) as error:
        raise BadInput(f"cannot run `{script} {verb}`: {error}") from error
    if done.returncode:
        raise BadInput(f"`{script} {verb}` gave {done.returncode}: {one_line(done.stderr.strip()[-500:])}")
    return {line.strip() for line in done.stdout.splitlines()}
