"""Tells the store what the recovery is doing, and shows the steps as the store then has them for everybody."""

import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Literal

import typer
from msgspec.structs import replace

from rollcall.cli.common import say
from rollcall.client import Client
from rollcall.common.display import clock, one_line
from rollcall.model.errors import Refused, RollcallError, Unavailable
from rollcall.model.recovery import Recovery, Step, about
from rollcall.model.requests import MAX_TEXT, NoteRecovery, StepName

_MARKS = {"done": "x", "working": ">", "asking": "?", "stopped": "!", "to-come": " "}
_SIGN_OF_LIFE_S = 60.0  # Each is a line of the audit log.


def print_steps(recovery: Recovery, *, stderr: bool) -> None:
    """Prints each step, and the time left."""
    say(stderr=stderr)
    for step in recovery.steps:
        say(_line(step), bold=step.state not in ("done", "to-come"), stderr=stderr)
    if recovery.beside:
        say(f"    Meanwhile: {recovery.beside}", stderr=stderr)
    if recovery.left_s:
        say(f"    {time_left(recovery)}", stderr=stderr)
    say(stderr=stderr)


def print_afterwards(recovery: Recovery, *, stderr: bool) -> None:
    """Prints what the recovery leaves for afterwards."""
    if not recovery.afterwards:
        return
    say("Left for afterwards:", bold=True, stderr=stderr)
    for each in recovery.afterwards:
        say(f"- {each.what} {each.detail}", stderr=stderr)
        for line in each.commands:
            say(f"    {line}", stderr=stderr)
    say(stderr=stderr)


def _line(step: Step) -> str:
    estimate = f" ({about(step.left_s, step.is_bound)})" if step.left_s else ""
    words = step.waits_for or step.outcome
    return f"[{_MARKS[step.state]}] {step.title}{estimate}" + f". {words}" * bool(words)


def time_left(recovery: Recovery) -> str:
    """Returns the estimate as a sentence."""
    is_whole = all(step.left_s is not None for step in recovery.steps if step.state != "done")
    figure = about(recovery.left_s, any(step.is_bound for step in recovery.steps))
    return f"Time left: {figure}" + ", and the steps that have no figure" * (not is_whole) + "."


def last_word(recovery: Recovery) -> str:
    """Returns where and when `recover` last spoke, if it has."""
    return f"`rollcall recover` last spoke on {recovery.machine} at {clock(recovery.noted_at)}." * bool(
        recovery.machine
    )


class Board:
    def __init__(self, client: Client, first: NoteRecovery) -> None:
        self._client, self._note, self._time_left = client, first, ""
        self._told_at = time.monotonic()

    def begin(self, step: StepName, why: str) -> None:
        """Notes that a step is being taken, and shows all of them."""
        self._tell(step=step, state="working", says=why)
        recovery = self._client.recovery()
        if recovery.stage == "none":  # The store takes no note before the order.
            recovery.steps[0].state = "working"
        print_steps(recovery, stderr=True)
        self._time_left = time_left(recovery)

    def doing(self, what: str) -> None:
        """Notes and shows what the present step has come to."""
        say(what, stderr=True)
        self._tell(says=what)

    def show_time_left(self) -> None:
        """Shows it if it has changed. Every minute it also tells the store that the command still runs."""
        with suppress(Unavailable):
            if (recovery := self._client.recovery()).left_s and time_left(recovery) != self._time_left:
                self._time_left = time_left(recovery)
                say(self._time_left, stderr=True)
            if time.monotonic() - self._told_at >= _SIGN_OF_LIFE_S:
                self._tell(says="It is under way.")

    @contextmanager
    def asking(self, question: str) -> Iterator[None]:
        """Notes that the block waits for a person."""
        before = self._note.says
        self._tell(state="asking", says=question)
        yield
        self._tell(state="working", says=before)

    @contextmanager
    def beside(self, what: str) -> Iterator[None]:
        """Has the block's notes say what else goes on."""
        before, self._note = self._note.beside, replace(self._note, beside=what)
        yield
        self._note = replace(self._note, beside=before)

    @contextmanager
    def attending(self) -> Iterator[None]:
        """Notes why the command has left, unless the block gets to its end."""
        try:
            yield
        except Unavailable:
            raise
        except RollcallError as error:
            is_open = error.code == "needs-answer"
            self._leave("asking" if is_open else "stopped", f"{error.message} {error.next_step * (not is_open)}")
            raise
        except (KeyboardInterrupt, typer.Abort):
            self._leave("stopped", "`rollcall recover` was interrupted. Run it again.")
            raise
        except typer.Exit as ended:
            self._leave("stopped", f"{' '.join(ended.__notes__)} Mend that, and run `rollcall recover` again.")
            raise

    def _leave(self, state: Literal["asking", "stopped"], why: str) -> None:
        self._client.timeout_s = 5
        self._tell(state=state, says=why.strip(), beside="", has_left=True)

    def _tell(self, **changes: object) -> None:
        """A note is only for people, so the recovery goes on without one."""
        self._note, self._told_at = replace(self._note, **changes), time.monotonic()
        with suppress(Refused, Unavailable):
            self._client.decide(replace(self._note, says=one_line(self._note.says)[:MAX_TEXT]))
