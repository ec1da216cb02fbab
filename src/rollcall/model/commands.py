"""Commands that Rollcall suggests. Each must name the very ids that it was given, whatever those look like."""

import shlex

# By a command's first words, where its one id stands. Other ids are values of options, which may begin with anything.
_ID_AT: dict[tuple[str, ...], int] = {
    **{(verb,): 2 for verb in ("explain", "get", "resolve")},
    **{(verb,): 1 for verb in ("seal", "search", "approve", "apply")},
    **{("plan", verb): 2 for verb in ("stop", "start", "reboot", "link-down", "link-up", "delete", "detach")},
    ("plan", "choices"): 2,
    ("subnet", "add"): 2,
    ("reservation", "cancel"): 2,
}


def command(*words: str) -> str:
    """For a POSIX shell. Give the id before the options. One that looks like an option goes last, after `--`."""
    at = _ID_AT.get(words[:1]) or _ID_AT.get(words[:2]) or len(words)
    if words[0] == "abandon":  # It takes several.
        words = ("abandon", *["--"] * any(word.startswith("-") for word in words), *words[1:])
    elif at < len(words) and words[at].startswith("-"):
        words = (*words[:at], *words[at + 1 :], "--", words[at])
    return for_shell("rollcall", *words)


def for_shell(*words: str) -> str:
    """zsh takes `=ls` for that program's path, so such a word needs quotes too."""
    return " ".join(f"'{word}'" if word.startswith("=") else word for word in map(shlex.quote, words))
