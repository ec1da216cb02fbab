"""Saving the whole store to a file, and going back to one."""

import functools
import os
import random
import shutil
import tempfile
import time
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from rollcall.cli.common import ConfigOption, JsonOption, connect, print_json, say
from rollcall.cli.setup import OwnConfig
from rollcall.common import disk
from rollcall.common.config import ServerConfig, load
from rollcall.common.display import clock
from rollcall.common.net import tls
from rollcall.common.net.revocations import Revocations
from rollcall.model.errors import BadInput, Forbidden, Refused
from rollcall.model.signed import Generation, verify
from rollcall.replica.facts import entries
from rollcall.replica.facts.state import State
from rollcall.replica.formats.snapshot import READABLE
from rollcall.replica.log import admin, members_file, revoked, site_members
from rollcall.replica.log.core.overrides import term_at
from rollcall.replica.log.core.tuning import Tuning
from rollcall.replica.log.folder import RealFolder
from rollcall.replica.log.storage import Storage
from rollcall.replica.server.layout import cluster_of
from rollcall.replica.store import going_back

app = typer.Typer(help="Save the whole store to a file while it serves, and restore it from one.")

_HEAD = b"rollcall snapshot 1\n"  # Then a line that names the cluster, and the ledger. 0.5.0 saved only the ledger.
_LONGEST_LINE = 100


def _facts(state: State) -> dict[str, object]:
    return {"store": state.store, "index": state.index, "at": state.at, "generation": state.epoch.generation}


@app.command()
def save(
    file: Annotated[Path, typer.Argument(help="A new file.")],
    copy: Annotated[
        Path | None, typer.Option("--from-data", help="A copy of a `data` folder, to read instead.")
    ] = None,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Save all that the store has acknowledged, with the audit log. The file appears only once it has been loaded."""
    if os.path.lexists(file):
        raise BadInput(f"{file} exists. Nothing was changed.", next_step="Name a new file.")
    try:
        with tempfile.NamedTemporaryFile(prefix=".rollcall-partial-", dir=file.parent) as partial:
            cluster, saved = _of_a_copy(copy, file.parent) if copy else _of_the_store(config)
            state = going_back.state_of(saved)
            partial.writelines([_HEAD, _label(cluster), saved])
            partial.flush()
            os.fsync(partial.fileno())
            os.link(partial.name, file)
        disk.sync(file.parent)
    except OSError as error:
        raise BadInput(f"cannot write {file}: {error}", code="write-failed") from error
    if json:
        return print_json(_facts(state))
    say(f"Saved the store at log position {state.index:,} to {file} ({len(saved):,} bytes). Keep it private.")


def _of_the_store(config: Path | None) -> tuple[str, bytes]:
    client = connect(config)
    return cluster_of(client.config.credentials), b"".join(client.snapshot())


def _of_a_copy(data: Path, beside: Path) -> tuple[str, bytes]:
    """Opening a log tidies it, and this copy may be the last."""
    if not (data / "log").is_dir():
        raise BadInput(f"{data} has no `log`. Nothing was changed.", next_step="Name a copy of a replica's `data`.")
    with tempfile.TemporaryDirectory(prefix=".rollcall-partial-", dir=beside) as scratch:
        return going_back.snapshot_of(RealFolder(shutil.copytree(data / "log", Path(scratch, "log"))))


def _label(cluster: str) -> bytes:
    return f"cluster {cluster}\n".encode()


def _read(file: Path, label: bytes) -> tuple[bytes, bool]:
    """The ledger, and whether the file names its cluster."""
    try:
        with file.open("rb") as opened:
            if is_named := (magic := opened.readline(_LONGEST_LINE)) == _HEAD:
                if opened.readline(_LONGEST_LINE) != label:
                    raise Refused("That snapshot is of another cluster. Nothing was changed.", code="other-store")
                magic = opened.readline(_LONGEST_LINE)
            if magic not in READABLE:
                raise BadInput(f"{file} is no snapshot of this version. Nothing was changed.", code="bad-snapshot")
            return magic + opened.read(), is_named
    except OSError as error:
        raise BadInput(f"cannot read {file}: {error}") from error


def _check_machine(server: ServerConfig) -> None:
    if not term_at(time.time()):
        message = "this machine's clock is years off, and histories are ordered by the clock. Nothing was changed."
        raise Refused(message, next_step="Set the clock, and run it again.")
    folder = server.data if server.data.exists() else server.credentials
    if (owner := folder.stat().st_uid) not in (0, os.geteuid()):
        message = f"{folder} belongs to user {owner}, who could not open the new log. Nothing was changed."
        raise Refused(message, next_step="Run it as that user.")


def _check_signer(credentials: Path, state: State) -> None:
    if not state.epoch.signed:
        raise Refused(
            "That snapshot names no cluster, and has no generation that would show whose it is. Nothing was changed.",
            code="other-store",
            next_step="If it is this cluster's, add --trust-snapshot.",
        )
    try:
        verify(state.epoch.signed, Generation, tls.operator_public_key(credentials))
    except Forbidden:
        raise Refused(
            "That snapshot names no cluster, and another key signed its generation. Nothing was changed.",
            code="other-store",
            next_step="If it is this cluster's, from before the signing key was replaced, add --trust-snapshot.",
        ) from None


def _restore(server: ServerConfig, saved: bytes, is_ours: bool) -> going_back.Restore:
    with admin.locked(server.data):
        kept, signed = going_back.Kept(server.data), Revocations(server.credentials)
        known = kept.entry or entries.Restored(f"an operator at replica {server.replica}")
        serials = [*known.revoked, *revoked.read(server.data), *signed.serials]
        known = replace(known, revoked=serials, revocations=known.revocations + signed.documents)
        folder, outside = RealFolder(server.data / "log"), RealFolder(server.credentials)
        storage = Storage(folder, server.replica, len(server.peers), Tuning(), outside)
        cluster = cluster_of(server.credentials)
        check = None if is_ours else functools.partial(_check_signer, server.credentials)
        members, chance = site_members.read(server.credentials, len(server.peers)), random.SystemRandom()
        done = going_back.restore(storage, cluster, saved, known, time.time(), chance, kept.write, check, members)
        if members and (not (recorded := members_file.read(outside)) or members.knows_more_than(recorded)):
            members_file.write(outside, recorded.caught_up_with(members) if recorded else members)
        return done


@app.command()
def restore(
    file: Annotated[Path, typer.Argument(help="From `rollcall snapshot save`.")],
    config: OwnConfig,
    accept_data_loss: Annotated[bool, typer.Option("--accept-data-loss", help="Required.")] = False,
    trust: Annotated[bool, typer.Option("--trust-snapshot", help="Take one of 0.5.0 that may be foreign.")] = False,
    json: JsonOption = False,
) -> None:
    """Take a stopped replica back to a snapshot. Stop all, run this for each, start all, and advance the epoch.

    The members, the revocations and the highest generation stay as they are now.
    """
    server = load(config, ServerConfig)
    saved, is_named = _read(file, _label(cluster_of(server.credentials)))
    _check_machine(server)
    if not accept_data_loss:
        raise Refused(
            "a restore loses the decisions that were made since the snapshot. Nothing was changed.",
            code="needs-consent",
            next_step="If you mean it, add --accept-data-loss.",
        )
    try:
        done = _restore(server, saved, is_named or trust)
    except OSError as error:
        raise BadInput(f"cannot write in {server.data}: {error}", next_step="Mend that, and run it again.") from error
    if json:
        return print_json(_facts(done.state) | {"given_up": done.given_up, "unread": done.unread})
    say(f"Replica {server.replica} is back at log position {done.state.index:,}, of {clock(done.state.at)}.")
    say(f"Its own log, which had reached {done.given_up:,}, is in {server.data / 'log.aside-TIME'}.")
    if done.unread:
        say(f"That log could not be read beyond there: {done.unread}", color="yellow")
    say("Start the replicas once every one is restored. Then, unless it is a standby, run `rollcall epoch advance`.")
