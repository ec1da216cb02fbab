"""Which rules this replica has. Each one derives its own verdicts, so two whose rules differ must not form a cluster.

A version number would do if nobody ever forgot to raise it.
"""

from hashlib import sha256
from pathlib import Path

_PACKAGES = "facts", "ledger", "rules", "decide", "queries"


def _digest() -> str:
    root = Path(__file__).parents[1]
    files = (file for package in _PACKAGES for file in sorted((root / package).rglob("*.py")))
    return sha256(b"\0".join(file.read_bytes() for file in files)).hexdigest()[:12]


RULES = _digest()  # At import, since an upgrade may replace the files under a running replica.
