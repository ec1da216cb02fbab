"""The rebuild, from the operator's side. Every step is safe to repeat, so an interrupted run is simply run again."""

import contextlib
import hashlib
import math
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rollcall.client import Client
from rollcall.client.upload import Upload
from rollcall.config import ClientConfig
from rollcall.model import requests
from rollcall.model.errors import BadInput, Refused, Unavailable
from rollcall.model.signed import Generation, Signed, sign
from rollcall.model.tables import row_fields
from rollcall.model.views import Status
from rollcall.net import pki, tls

if TYPE_CHECKING:
    from rollcall.backup import Backup

UPLOADS_AT_ONCE = 24  # The gateways' renewals may wait behind them all.
ORDER_TRIES = 5
EPOCH_MARGIN = 1_000_000
POLL_S = 0.1
OnStatus = Callable[[Status], None]


def operator_key(config: ClientConfig) -> Ed25519PrivateKey:
    if config.operator_key is None:
        message = "this needs the operator's signing key, and the client's config names none"
        raise BadInput(message, next_step="Use the config of the `operate` client that `init` wrote.")
    key = pki.load_operator_key(config.operator_key)
    if key.public_key() != tls.operator_public_key(config.credentials):
        raise BadInput(f"{config.operator_key} is not the operator's key of this cluster")
    return key


def new_generation(status: Status, key: Ed25519PrivateKey, above: int = 0) -> Signed:
    """Above every generation that the store knows of. The Unix time puts it above a lost store's as well."""
    now = time.time()
    if above >= now:  # The clock is no help, and the lost controller went on counting after its backup.
        above += EPOCH_MARGIN
    number = max(status.highest_generation + 1, status.generation + 1, above + 1, math.ceil(now))
    return sign(Generation(number, status.store, now), key)


def _generation(status: Status, key: Ed25519PrivateKey, backup_epoch: int) -> Signed:
    if status.generation:  # The very same document, so that running this again renews nothing.
        return sign(Generation(status.generation, status.store, status.generation_signed_at), key)
    return new_generation(status, key, above=backup_epoch)


def read_roster(path: Path) -> requests.Roster:
    """`path` is a hosts.csv."""
    from rollcall.backup import read_rows

    if not path.exists():
        raise BadInput(f"the roster {path} does not exist")
    if not (rows := read_rows(path, "hosts")):
        raise BadInput(f"the roster {path} lists no hosts")
    return requests.Roster(hosts=[row_fields("hosts", row) for row in rows])


def order(
    client: Client, backup: "Backup | None", *, roster: requests.Roster | None = None, observe: bool = False
) -> None:
    """Order the rebuild, and upload what the store lacks of the backup."""
    key = None if observe else operator_key(client.config)
    status = client.status(allow_stale=False)
    if roster:  # First: after the order, the store could call a scope complete without waiting for these hosts.
        client.decide(roster, "rebuild --roster", id=hashlib.sha256(msgspec.json.encode(roster)).hexdigest())
    name, blocks, epoch = (backup.id, backup.blocks, backup.epoch) if backup else ("", [], 0)
    with Upload(client, min(len(blocks), UPLOADS_AT_ONCE)) as upload:
        unsigned = requests.Rebuild(generation=None, backup=name, parts=len(blocks), backup_epoch=epoch)
        status = _begin(client, status, key, unsigned)
        if blocks:
            missing = client.status(allow_stale=False).backup_missing if status.backup == name else range(len(blocks))
            upload.send(name, blocks, missing)


def _begin(client: Client, status: Status, key: Ed25519PrivateKey | None, unsigned: requests.Rebuild) -> Status:
    """Returns the last status from before the order."""
    for tries_left in reversed(range(ORDER_TRIES)):
        generation = _generation(status, key, unsigned.backup_epoch) if key else None
        try:
            client.rebuild(msgspec.structs.replace(unsigned, generation=generation))
            break
        except Refused as error:  # An agent that remembers a higher generation may have connected meanwhile.
            if error.code != "older-generation" or not tries_left:
                raise
            status = client.status(allow_stale=False)
    return status


def wait_settled(
    client: Client, *, timeout_s: float | None = None, on_status: OnStatus | None = None, answered: int = 0
) -> Status:
    """Waits through elections and outages, for `timeout_s` or for ever; and for the roll call `answered`, if given."""
    deadline = math.inf if timeout_s is None else time.monotonic() + timeout_s
    while True:
        with contextlib.suppress(Unavailable):
            status = client.status()
            if on_status:
                on_status(status)
            if status.phase == "rolled-back":
                raise Refused("the store was restored from an old copy", code="rolled-back", evidence=status.notices)
            if status.settled and status.answered >= answered and not status.stale:
                return status
        if time.monotonic() > deadline:
            message = f"the rebuild has not settled after {timeout_s:g} s. It goes on."
            raise Unavailable(message, code="not-settled", next_step="See `rollcall status` and `rollcall hosts`.")
        time.sleep(POLL_S)


def rebuild(
    client: Client,
    backup_paths: Sequence[Path] = (),
    *,
    roster: Path | None = None,
    observe: bool = False,
    timeout_s: float | None = None,
    on_status: OnStatus | None = None,
) -> Status:
    """The whole procedure. The files are checked in full before anything is sent."""
    from rollcall.backup import read_backup

    backup = read_backup(list(backup_paths)) if backup_paths else None
    order(client, backup, roster=read_roster(roster) if roster else None, observe=observe)
    return wait_settled(client, timeout_s=timeout_s, on_status=on_status)
