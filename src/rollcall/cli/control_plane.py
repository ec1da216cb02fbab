"""Which control plane `rollcall handback` speaks for."""

import os
from pathlib import Path
from typing import Annotated

import typer

from rollcall.client.control_plane import ControlPlane
from rollcall.client.scripted_plane import ScriptedPlane
from rollcall.model.errors import BadInput, Refused

OPENSTACK = "openstack"
ControlPlaneOption = Annotated[
    str,
    typer.Option(
        "--control-plane",
        metavar="SCRIPT",
        help="It keeps your scheduler from held hosts, and says what customers asked for. `openstack` is built in.",
    ),
]
NeutronOption = Annotated[
    str, typer.Option("--neutron", metavar="URL", help="Of neutron's API, in place of the one in keystone's catalog.")
]


def choose(named: str, kind: str, defaults_file: Path | None, neutron: str) -> ControlPlane | None:
    """Returns the one that the operator has `named`, or else the `kind` that the release or its database calls for."""
    if (named or kind) == OPENSTACK:
        from rollcall.database.mysql.client import operators_server
        from rollcall.openstack.live.plane import OpenStack

        return OpenStack(operators_server(defaults_file), neutron)
    if named and not (Path(named).is_file() and os.access(named, os.X_OK)):
        raise BadInput(f"--control-plane names {named}, which is no program")
    if kind and not named:
        message = "A script has taken hosts from your scheduler, and only it can put them back."
        raise Refused(message, code="handing-back", next_step="Run it again with --control-plane SCRIPT.")
    return ScriptedPlane(Path(named)) if named else None
