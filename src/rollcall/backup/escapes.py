r"""Backslashes as MySQL's INTO OUTFILE writes them, where other CSV has quotes: `\"`, `\\`, and before a delimiter."""

import csv
import io
import mmap
import re

_NULL = b"N"


def first_escape(data: mmap.mmap | bytes, start: int, delimiter: str) -> int:
    r"""Returns the offset of the first escape other than `\N`, or -1 if there is none or any backslash can be none."""
    if data.find(b"\\", start) < 0 or not re.compile(rb"\\[^N]").search(data, start):
        return -1
    first, escaped = -1, b'\\"\r\n' + delimiter.encode()
    for found in re.compile(rb"\\(.?)", re.DOTALL).finditer(data, start):
        if found[1] != _NULL:
            if not found[1] or found[1] not in escaped:
                return -1
            first = found.start() if first < 0 else first
    return first


def unescaped(rows: bytes, delimiter: str) -> bytes | None:
    """Returns the same rows as ordinary CSV, or None if they cannot be read in this way."""
    rows = re.sub(rb"\\(.)", lambda found: b"\\" * (found[1] == _NULL) + found[0], rows, flags=re.DOTALL)
    try:
        lines = io.StringIO(rows.decode(), newline="")
        reader = csv.reader(lines, delimiter=delimiter, escapechar="\\", strict=True)
        csv.writer(text := io.StringIO(), delimiter=delimiter).writerows(reader)
    except (UnicodeDecodeError, csv.Error):
        return None
    return text.getvalue().encode()
