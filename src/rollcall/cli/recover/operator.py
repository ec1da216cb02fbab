"""The two things that a recovery needs of the operator's terminal: answers, and commands that are run in full view."""

import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext, redirect_stdout, suppress
from pathlib import Path
from typing import IO, Literal, get_args

import typer

from rollcall.cli.common import Exit, print_json, say
from rollcall.common.display import plain
from rollcall.model.commands import for_shell
from rollcall.model.errors import BadInput, Refused
from rollcall.model.views import Problem

Question = Literal["lost", "hold", "daemons", "hosts", "seal", "queue", "reloaded", "accept", "repair", "again"]
Word = str | Path
Run = Callable[[Callable[[], None]], None]
_LOOK_S, _GLANCE_S = 15.0, 0.1


class Answers:
    """Takes each from `--answer`, or else from the terminal. With neither, the recovery stops at that question."""

    def __init__(self, given: Sequence[str]) -> None:
        self._given: dict[str, str] = {}
        self.asking: Callable[[str], AbstractContextManager[object]] = nullcontext  # Surrounds each wait for a person.
        for text in given:
            name, _, value = text.partition("=")
            if name not in get_args(Question) or not value or name in self._given:
                known = ", ".join(get_args(Question))
                raise BadInput(f"--answer takes QUESTION=VALUE, once for each of {known}, and not {text[:80]!r}")
            self._given[name] = value

    def given(self, name: Question, question: str, form: str) -> str:
        """Returns the answer from the command line, or an empty one if the terminal is to be asked."""
        if name not in self._given and not sys.stdin.isatty():
            raise Refused(question, code="needs-answer", next_step=f"Run this again with --answer {name}={form}")
        return self._given.get(name, "")

    def agrees(self, name: Question, question: str, yes: str = "yes") -> bool:
        """Returns the answer to a question of yes or no. Where `yes` is a count, a script has to give that."""
        if not (answer := self.given(name, question, yes)):
            with self.asking(question):
                return typer.confirm(plain(question), default=None, err=True)
        if answer not in (yes, "no"):
            message = f"The answer to `{name}` is {answer}, but only {yes} or no fits: {question}"
            raise Refused(message, code="not-confirmed")
        return answer == yes

    def text(self, name: Question, question: str, form: str) -> str:
        """Returns the answer to an open question."""
        if answer := self.given(name, question, form):
            return answer
        with self.asking(question):
            return str(typer.prompt(plain(question), err=True))


def _announce(words: Sequence[Word]) -> None:
    say(f"$ {for_shell('rollcall', *map(str, words))}", color="cyan", stderr=True)


class Commands:
    """Runs Rollcall's own commands, and shows each as it would be typed."""

    def __init__(self, config: Path | None, output_to_stderr: bool) -> None:
        self._config: list[Word] = ["--config", config] if config else []
        self._output = sys.stderr if output_to_stderr else None

    def run(self, *words: Word, tolerated: Exit = Exit.OK, meanwhile: Callable[[], None] = lambda: None) -> None:
        """Ends the recovery with the command's own exit code if that fails."""
        with self._started([*words, *self._config]) as process:
            self._attend(process, meanwhile, _LOOK_S)
        self._check(words, process.returncode, tolerated)

    @staticmethod
    def _attend(process: "subprocess.Popen[bytes]", meanwhile: Callable[[], None], every_s: float) -> None:
        while process.returncode is None:
            try:
                process.wait(every_s)
            except subprocess.TimeoutExpired:
                meanwhile()

    @contextmanager
    def ahead(self, *words: Word) -> Iterator[Run]:
        """Starts a command that prepares, and then waits for a line. Gives a function that does the rest as `run` does.

        If the command has ended by then, as for a file that was yet to be mended, it is run anew."""

        def run(meanwhile: Callable[[], None]) -> None:
            with nullcontext(early) if early.poll() is None else self._started([*words, *self._config]) as process:
                if process.stdin:
                    with suppress(BrokenPipeError):
                        os.write(process.stdin.fileno(), b"\n")
                self._attend(process, meanwhile, _GLANCE_S)
            self._check(words, process.returncode, Exit.OK)

        with self._started([*words, "--wait", *self._config], stdin=subprocess.PIPE) as early:
            yield run

    def show(self, *words: Word, printing: Callable[[], None]) -> None:
        """Shows a command, and has `printing` give its output from an answer that is at hand."""
        _announce([*words, *self._config])
        with redirect_stdout(self._output or sys.stdout):
            printing()

    def run_locally(self, *words: Word) -> None:
        """Does the same for a command that needs no store."""
        with self._started(words) as process:
            code = process.wait()
        self._check(words, code, Exit.OK)

    @contextmanager
    def run_beside(self, *words: Word) -> Iterator[None]:
        """Does the same as `run`, during the block."""
        with self._aside([*words, *self._config]) as process:
            yield
        self._check(words, process.returncode, Exit.OK)

    @contextmanager
    def beside(self, *words: Word) -> Iterator[Callable[[], bool]]:
        """Runs a command that needs no store during the block, and waits for its end. Its failure ends nothing.

        It gives a function that returns whether the command has succeeded by now."""
        with self._aside(words) as process:
            yield lambda: process.poll() == Exit.OK

    @contextmanager
    def _aside(self, words: Sequence[Word]) -> Iterator["subprocess.Popen[bytes]"]:
        """Its output comes at the end, so that it breaks into no question."""
        with tempfile.TemporaryFile("w+", errors="replace") as output, self._started(words, output) as process:
            try:
                yield process
            except Exception:  # An unanswered question must not leave half a load behind.
                self._await(process, output)
                raise
            self._await(process, output)

    @staticmethod
    def _await(process: "subprocess.Popen[bytes]", output: IO[str]) -> None:
        if process.poll() is None:
            say("Waiting for the command that runs beside the others.", stderr=True)
            process.wait()
        output.seek(0)
        shutil.copyfileobj(output, sys.stderr)

    def _check(self, words: Sequence[Word], code: int, tolerated: Exit) -> None:
        if code not in (Exit.OK, tolerated):
            say("The recovery waits at this step. Once that is mended, run `rollcall recover` again.", stderr=True)
            ended = typer.Exit(code if code > 0 else Exit.FAILED)
            ended.add_note(
                message := f"`{for_shell('rollcall', str(words[0]))}` has failed, and its terminal says why."
            )
            if self._output:
                print_json(Problem(code="step-failed", message=message, next_step="Mend that, and run this again."))
            raise ended

    @contextmanager
    def _started(
        self, words: Sequence[Word], output: IO[str] | None = None, stdin: int | None = None
    ) -> Iterator["subprocess.Popen[bytes]"]:
        _announce(words)
        command, stdin = [sys.executable, "-m", "rollcall", *words], subprocess.DEVNULL if output else stdin
        with subprocess.Popen(command, stdin=stdin, stdout=output or self._output, stderr=output) as process:
            try:
                yield process
            finally:
                process.terminate()
                process.wait()
