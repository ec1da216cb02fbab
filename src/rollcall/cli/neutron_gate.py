"""`rollcall neutron-gate`, which starts neutron's API before the repair."""

import os
import time
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from rollcall.cli.common import say
from rollcall.model.errors import BadInput, RollcallError

_USUAL = "neutron.conf;plugins/ml2/ml2_conf.ini"


def neutron_gate(
    command: Annotated[
        list[str], typer.Argument(metavar="-- UWSGI...", help="The command with which neutron's API usually starts.")
    ],
    files: Annotated[
        list[Path] | None,
        typer.Option(
            "--config-file", metavar="PATH", exists=True, help="neutron's, or a folder of them, in order. Repeatable."
        ),
    ] = None,
) -> None:
    """Start neutron's API now, so that it reads OVN beside the repair. It can do nothing else until the hand-back.

    Run it as neutron's user, on each host of that API, and leave it running."""
    from rollcall.agent.machines import oslo
    from rollcall.openstack.early.gate import run

    try:
        status = run(command, partial(_section, files or _usual_files()), _log)
    except oslo.UNREADABLE as error:
        raise BadInput(f"neutron's settings cannot be read: {type(error).__name__}") from error
    next_step = "Its log says why. Run this again, or start neutron as usual with the control plane."
    raise RollcallError(f"uwsgi has ended, with the status {status}.", code="neutron-ended", next_step=next_step)


def _usual_files() -> list[Path]:
    """Returns those that neutron's API reads if its command names none."""
    folder = Path(os.environ.get("OS_NEUTRON_CONFIG_DIR", "/etc/neutron"))
    return [folder / name.strip() for name in (os.environ.get("OS_NEUTRON_CONFIG_FILES") or _USUAL).split(";")]


def _section(files: list[Path], name: str) -> dict[str, str]:
    """Returns its options. As with oslo.config, the environment's come before the files'."""
    from rollcall.agent.machines import oslo

    prefix = f"OS_{name.upper()}__"
    given = {key.removeprefix(prefix).lower(): value for key, value in os.environ.items() if key.startswith(prefix)}
    return oslo.section(name, files) | given


def _log(line: str) -> None:
    say(f"{time.strftime('%F %T')} {line}", stderr=True)
