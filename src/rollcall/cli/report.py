"""`rollcall report`."""

from pathlib import Path
from typing import Annotated

import typer

from rollcall.cli.common import ConfigOption, JsonOption, connect, print_json, say

DEFAULT_OUT = Path("report.html")


def report(
    out: Annotated[Path, typer.Option("--out", metavar="FILE", help="Where to write it.")] = DEFAULT_OUT,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Write the recovery report, one HTML file: what was found, what changed, what is unknown, what was decided."""
    from rollcall.cli.recovery_report import write

    index = write(connect(config), out)
    if json:
        print_json({"out": out, "index": index})
    else:
        say(f"Wrote {out}, at log index {index:,}.")
