"""Which control plane `rollcall handback` speaks for."""

import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, cast

import typer

from rollcall.cli.common import say
from rollcall.client import Client
from rollcall.client.control_plane import ControlPlane
from rollcall.client.handback import stamps_of
from rollcall.client.scripted_plane import ScriptedPlane, run_script
from rollcall.client.stamps import StampWatch
from rollcall.database.applied import Stamp
from rollcall.model.errors import BadInput, Refused, RollcallError
from rollcall.model.handback import HandBack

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


def stamp(plane: ControlPlane | None) -> list[Stamp]:
    """Leaves a stamp of this release in the control plane's database, if that is OpenStack's, and returns it."""
    return cast("OpenStack", plane).parking.stamp() if plane and plane.kind == OPENSTACK else []


def unfinished(client: Client, progress: HandBack, defaults_file: Path | None, neutron: str) -> ControlPlane | None:
    """Returns OpenStack if its last release has ended, but the command was interrupted before it had tidied up."""
    if not progress.stamps or not (progress.stage == "released" or not progress.in_incident):
        return None
    from rollcall.openstack.live.invitation import RING

    with suppress(RollcallError):  # This machine may have no way to that server, and needs none.
        own = [each for each in stamps_of(client, progress) if each.table == RING]
        if own and StampWatch(own, "", defaults_file).are_shown():
            return choose(OPENSTACK, "", defaults_file, neutron, "")
    return None


class FloatingAdvice:
    """Adds the commands for floating IPs to a file, and names that once. A large cloud has thousands."""

    def __init__(self, out: Path) -> None:
        self._path, self._is_named = out / "floating-ips.txt", False

    def __call__(self, commands: str) -> None:
        try:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            with self._path.open("a") as file:
                file.write(commands)
        except OSError as error:
            say(f"Cannot write {self._path} ({error.strerror}), which would have had:\n{commands}", stderr=True)
        if not self._is_named:
            say(
                "If floating IPs are distributed, some may go through their gateway until their port next comes up. "
                f"{self._path} has a command for each that ends this, with a moment's break.",
                stderr=True,
            )
        self._is_named = True


@contextmanager
def attending_its_start(
    plane: ControlPlane | None, client: Client, watch: StampWatch, out: Path
) -> Iterator[Callable[[], None]]:
    """Is the context of a release. It gives a function that does whatever is left to do once that has ended."""
    if not plane or plane.kind != OPENSTACK:
        yield lambda: None
        return
    parking, has_ended = cast("OpenStack", plane).parking, False

    def end() -> None:
        nonlocal has_ended
        finish()
        has_ended = True

    with parking.attending(client.port_states, partial(say, stderr=True), watch.require, FloatingAdvice(out)) as finish:
        yield end
    if has_ended:  # Last, since the stamp is how a later command knows that something is left to do.
        with suppress(RollcallError):
            parking.remove_stamps(watch.stamps)
