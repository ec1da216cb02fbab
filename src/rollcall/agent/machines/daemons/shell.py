"""The programs that a shell's text runs, as far as its words tell. Nothing is evaluated."""

import re
from collections.abc import Iterator, Sequence

from rollcall.agent.machines import daemon_names
from rollcall.agent.machines.processes import Process

_LOOPS = ("while", "until", "for")
_KEYWORDS = ("while", "until", "do", "if", "then", "elif", "else", "!", "exec", "command", "time")
# Each runs a later word, after options of its own.
_PREFIXES = ("env", "nohup", "setsid", "nice", "ionice", "chpst", "setuidgid", "s6-setuidgid", "envdir", "softlimit")
_ASSIGNMENT = re.compile(r"([A-Za-z_]\w*)=(\"[^\"\n]*\"|'[^'\n]*'|[^\s;]*)")


def programs(text: str, arguments: Sequence[str] = (), *, only_in_loops: bool = False) -> set[str]:
    """Returns the names that its commands' processes would have. `arguments` are the script's own."""
    found, depth = set[str](), 0
    for words in _commands(text, arguments):
        keywords = []
        while words and (words[0] in _KEYWORDS or _ASSIGNMENT.match(words[0])):
            keywords.append(words.pop(0))
        depth += sum(word in _LOOPS for word in (*keywords, *words[:1])) - (words[:1] == ["done"])
        if words and (depth > 0 or not only_in_loops):
            is_prefixed = words[0].rpartition("/")[2] in (*_PREFIXES, *daemon_names.WRAPPERS, *daemon_names.SHELLS)
            for start in range(len(words) if is_prefixed else 1):
                found |= daemon_names.of_daemon(Process(0, words[start:]))
    return found


def _commands(text: str, arguments: Sequence[str]) -> Iterator[list[str]]:
    text = re.sub(r"(?m)(^|\s)#.*", "", text).replace("\\\n", " ")
    values = dict(_ASSIGNMENT.findall(text)) | dict.fromkeys("@*", " ".join(arguments))
    values |= {str(number): value for number, value in enumerate(arguments, 1)}
    text = re.sub(r"\$\{?(\w+|[@*])\}?", lambda name: values.get(name[1], ""), text)
    text = _ASSIGNMENT.sub(r"\1=", text)
    return (line.split() for line in re.split(r"[;&|\n(){}`]", re.sub(r"[\"']", "", text)))
