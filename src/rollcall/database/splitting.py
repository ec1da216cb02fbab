"""Cuts SQL into statements, a line at a time, by each dialect's rules for quotes and comments."""

import re
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

from rollcall.model.errors import BadInput

_END_OF_COMMENT = re.compile(r".*?\*/", re.DOTALL)


def up_to(quote: str, *, escapes: bool = False) -> re.Pattern[str]:
    """Returns the pattern for the rest of a quoted text. With `escapes`, a backslash takes the next character."""
    mark = re.escape(quote)
    return re.compile(rf"(?:[^{mark}\\]|\\.|{mark}{mark})*+{mark}" if escapes else rf".*?{mark}", re.DOTALL)


@dataclass(frozen=True, slots=True)
class Lexis:
    """How a dialect quotes and comments."""

    opening: str  # A pattern for what opens a quote.
    quotes: Mapping[str, re.Pattern[str]]  # The rest of each. Any other ends as it began.
    remark: str = "--"  # A pattern for what makes the rest of a line a comment.


class Splitter:
    def __init__(self, lexis: Lexis) -> None:
        self._lexis = lexis
        words = r"(?i:\b(?:BEGIN ATOMIC|CASE|END)\b)"
        self._marks = re.compile(rf"(?P<remark>{lexis.remark})|(?P<quote>{lexis.opening})|/\*|[;()\\]|{words}")
        self._parts: list[str] = []
        self._rest: re.Pattern[str] | None = None  # Of the quote or comment that is open.
        self._depth = 0

    @property
    def is_between_statements(self) -> bool:
        return not (self._rest or any(part.strip() for part in self._parts))

    @property
    def is_in_a_quote(self) -> bool:
        return bool(self._rest)

    def feed(self, line: str) -> Iterator[str]:
        """Yields the statements that end in this line, without comments or the last semicolon."""
        at = 0
        while at < len(line):
            if self._rest:
                end = found.end() if (found := self._rest.match(line, at)) else len(line)
                self._parts.append(" " if self._rest is _END_OF_COMMENT else line[at:end])
                at, self._rest = end, None if found else self._rest
                continue
            mark = self._marks.search(line, at)
            if not mark or mark["remark"]:
                self._parts.append(f"{line[at : mark.start()]}\n" if mark else line[at:])
                return
            self._parts.append(line[at : mark.start()])
            at = mark.end()
            if mark[0] == ";" and self._depth <= 0:
                statement, self._parts, self._depth = "".join(self._parts).strip(), [], 0
                yield from filter(None, [statement])
            else:
                self._take(mark)

    def _take(self, mark: re.Match[str]) -> None:
        if mark[0] == "\\":
            raise BadInput("a backslash outside quotes is a client's command, and no SQL")
        if mark[0] == "/*":
            self._rest = _END_OF_COMMENT
            return
        self._parts.append(mark[0])
        if mark["quote"]:
            self._rest = self._lexis.quotes.get(mark[0].upper()) or up_to(mark[0])
        elif mark[0] != ";":
            self._depth += -1 if mark[0].upper() in (")", "END") else 1
