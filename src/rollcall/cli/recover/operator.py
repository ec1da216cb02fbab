"""The two things that a recovery needs of the operator's terminal: answers, and commands that are run in full view."""

import subprocess
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Literal, get_args

import typer

from rollcall.cli.common import Exit, say
from rollcall.common.display import plain
from rollcall.model.commands import for_shell
from rollcall.model.errors import BadInput, Refused

Question = Literal["lost", "hosts", "hold", "seal", "queue", "reloaded", "repair", "again"]
Word = str | Path


class Answers:
    """Takes each from `--answer`, or else from the terminal. With neither, the recovery stops at that question."""

    def __init__(self, given: Sequence[str]) -> None:
        self._given: dict[str, str] = {}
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
            return typer.confirm(plain(question), default=None, err=True)
        if answer not in (yes, "no"):
            message = f"The answer to `{name}` is {answer}, but only {yes} or no fits: {question}"
            raise Refused(message, code="not-confirmed")
        return answer == yes

    def text(self, name: Question, question: str, form: str) -> str:
        """Returns the answer to an open question."""
        return self.given(name, question, form) or str(typer.prompt(plain(question), err=True))


class Commands:
    """Runs Rollcall's own commands, and shows each as it would be typed."""

    def __init__(self, config: Path | None, output_to_stderr: bool) -> None:
        self._config: list[Word] = ["--config", config] if config else []
        self._output = sys.stderr if output_to_stderr else None

    def run(self, *words: Word, tolerated: Exit = Exit.OK) -> None:
        """Ends the recovery with the command's own exit code if that fails."""
        with self._started([*words, *self._config]) as process:
            code = process.wait()
        self._check(code, tolerated)

    def run_locally(self, *words: Word) -> None:
        """Does the same for a command that needs no store."""
        with self._started(words) as process:
            code = process.wait()
        self._check(code, Exit.OK)

    @contextmanager
    def beside(self, *words: Word) -> Iterator[None]:
        """Runs a command that needs no store during the block, and waits for its end. Its failure ends nothing."""
        with self._started(words, stdin=subprocess.DEVNULL) as process:
            try:
                yield
            except Exception:  # An unanswered question must not leave half a load behind.
                self._await(process)
                raise
            self._await(process)

    @staticmethod
    def _await(process: "subprocess.Popen[bytes]") -> None:
        if process.poll() is None:
            say("Waiting for the command that runs beside the others.", stderr=True)
            process.wait()

    @staticmethod
    def _check(code: int, tolerated: Exit) -> None:
        if code not in (Exit.OK, tolerated):
            say("The recovery waits at this step. Once that is mended, run `rollcall recover` again.", stderr=True)
            raise typer.Exit(code if code > 0 else Exit.FAILED)

    @contextmanager
    def _started(self, words: Sequence[Word], stdin: int | None = None) -> Iterator["subprocess.Popen[bytes]"]:
        say(f"$ {for_shell('rollcall', *map(str, words))}", color="cyan", stderr=True)
        with subprocess.Popen([sys.executable, "-m", "rollcall", *words], stdin=stdin, stdout=self._output) as process:
            try:
                yield process
            finally:
                process.terminate()
                process.wait()
