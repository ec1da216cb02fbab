"""How values are spelled for people, in the terminal and in the report."""

import re
import time

# A command as `shlex.join` writes it, or only some options. It has unprintable characters only inside quotes.
_COMMAND = re.compile(r"""(?:\brollcall|(?<= with) --vm)(?: (?:[!#-&(-_a-~]|'[^']*'|"'")+)+""")


def plain(value: object) -> str:
    """Spell out control characters, so that no name can move the cursor, recolour the screen or fake a line."""
    if (text := str(value)).isprintable():
        return text
    text = _COMMAND.sub(lambda command: "".join(map(_for_shell, command[0])), text)
    return "".join(c if c.isprintable() else ascii(c)[1:-1] for c in text)


def _for_shell(character: str) -> str:
    """Inside single quotes, so that a command which is copied from the screen names the same ids."""
    if character.isprintable():
        return character
    return "'$'" + "".join(f"\\x{byte:02x}" for byte in character.encode(errors="surrogateescape")) + "''"


def clock(unix_time: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%SZ", time.gmtime(unix_time)) if unix_time else ""


def one_line(text: str) -> str:
    """Returns the text with escapes in place of line breaks and whatever else does not print."""
    return text if text.isprintable() else "".join(c if c.isprintable() else ascii(c)[1:-1] for c in text)
