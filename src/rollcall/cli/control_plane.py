"""Which control plane `rollcall handback` speaks for."""

import os
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, cast

import typer

from rollcall.cli.common import say
from rollcall.client import Client
from rollcall.client.control_plane import ControlPlane
from rollcall.client.scripted_plane import ScriptedPlane, run_script
from rollcall.model.errors import BadInput, Refused

if TYPE_CHECKING:
    from rollcall.backup.verdict import Verdict
    from rollcall.openstack.live.plane import OpenStack

OPENSTACK = "openstack"
ControlPlaneOption = Annotated[
    str,
    typer.Option(
        "--control-plane",
        metavar="SCRIPT",
        help="It, or a map, steers your scheduler, and says what customers asked for. `openstack` is built in.",
    ),
]
NeutronOption = Annotated[
    str, typer.Option("--neutron", metavar="URL", help="Of neutron's API, in place of the one in keystone's catalog.")
]


def choose(
    named: str, kind: str, defaults_file: Path | None, neutron: str, database: str, verdict: "Verdict | None" = None
) -> ControlPlane | None:
    """Returns the one that the operator has `named`, or else the `kind` that the release or its database calls for."""
    if (named or kind) == OPENSTACK:
        from rollcall.database.mysql.client import operators_server
        from rollcall.openstack.live.plane import OpenStack

        return OpenStack(operators_server(defaults_file), neutron, verdict.firewalls if verdict else None)
    if named.endswith(".sql"):
        from rollcall.maps.handback import MapSpeaker
        from rollcall.maps.mapfile import read_map

        return ScriptedPlane(MapSpeaker(read_map(Path(named)), database, defaults_file))
    if named and not (Path(named).is_file() and os.access(named, os.X_OK)):
        raise BadInput(f"--control-plane names {named}, which is no program")
    if kind and not named:
        message = "A script has taken hosts from your scheduler, and only it can put them back."
        raise Refused(message, code="handing-back", next_step="Run it again with --control-plane SCRIPT.")
    return ScriptedPlane(partial(run_script, Path(named))) if named else None


def attending_its_start(plane: ControlPlane | None, client: Client) -> AbstractContextManager[Callable[[], None]]:
    """Returns a context for the release. It gives a function that waits for whatever is left to do at the end."""
    if plane and plane.kind == OPENSTACK:
        return cast("OpenStack", plane).parking.attending(client.port_states, partial(say, stderr=True))
    return nullcontext(lambda: None)
