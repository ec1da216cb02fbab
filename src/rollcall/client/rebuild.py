"""The rebuild, from the operator's side. Every step is safe to repeat, so an interrupted run is simply run again."""

import contextlib
import math
import secrets
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import takewhile
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rollcall.client import Client
from rollcall.client.upload import Upload
from rollcall.common.config import ClientConfig
from rollcall.common.net import pki, tls
from rollcall.model import requests
from rollcall.model.blocks import decode, unpack
from rollcall.model.errors import BadInput, Refused, Unavailable
from rollcall.model.signed import Generation, Signed, contents, sign
from rollcall.model.tables import Row, row_fields
from rollcall.model.views import Status

if TYPE_CHECKING:
    from rollcall.backup import Backup, Head
    from rollcall.backup.read import Converter

UPLOADS_AT_ONCE = 60  # Against the gateways' windows, these decide the backup's share of a storm. It should end first.
ORDER_TRIES = 5
EPOCH_MARGIN = 1_000_000
SAMPLE_BYTES = 16 << 10  # Of the backup's hosts, or VMs, in the order.
POLL_S = 0.1
_AWAITS_BACKUP = "The fleet is reporting, but nothing opens until then. To go without, use --replace-backup alone."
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
    if status.phase != "standby" and status.generation > backup_epoch:
        # The very same document, so that running this again renews nothing.
        return sign(Generation(status.generation, status.store, status.generation_signed_at), key)
    return new_generation(status, key, above=backup_epoch)


def read_roster(path: Path, *, unchecked: bool = False, exact_ids: bool = False) -> requests.Roster:
    """`path` is a hosts.csv. The options are those of `read_backup`."""
    from rollcall.backup import read_rows

    if not path.exists():
        raise BadInput(f"the roster {path} does not exist")
    if not (rows := read_rows(path, "hosts", unchecked=unchecked, exact_ids=exact_ids)):
        raise BadInput(f"the roster {path} lists no hosts")
    return requests.Roster(hosts=[row_fields("hosts", row) for row in rows])


def listed_hosts(backup: "Backup") -> list[Row]:
    """They are in its first parts."""
    first = takewhile(lambda block: "hosts" in unpack(block).tables, backup.blocks if backup.rows.get("hosts") else ())
    return decode(first).get("hosts", [])


@dataclass(frozen=True, slots=True)
class Terms:
    roster: requests.Roster | None = None
    observe: bool = False
    replace: bool = False  # Drop a backup that the store already has.
    trust: bool = False  # Take one that seems to be of another cloud.
    unchecked: bool = False  # Take an export's tables that no manifest counts.
    exact_ids: bool = False  # Spaces around an id are a part of it.
    converter: "Converter | None" = None  # For a dump that is not OpenStack's.


USUAL = Terms()


def read_and_order(
    client: Client, paths: Sequence[Path], terms: Terms, on_read: "Callable[[Backup], None]" = lambda backup: None
) -> None:
    """Order the rebuild, and upload what the store lacks of the backup.

    A new store does not wait for a large backup to be read. Its order gives the backup a passing name, so agents are
    fenced and report, and parts go as they are read. Nothing is covered until a second order has said how many.
    """
    if not paths:
        return order(client, None, terms)
    from rollcall.backup import read_backup

    with contextlib.closing(_Early(client, terms)) as early:
        try:
            backup = read_backup(
                list(paths),
                early.order,
                early.offer,
                unchecked=terms.unchecked,
                exact_ids=terms.exact_ids,
                converter=terms.converter,
            )
        except BadInput as error:
            error.next_step = f"{error.next_step} {_AWAITS_BACKUP if early.begun else ''}".strip()
            raise
        on_read(backup)
        return early.finish(backup)


class _Early:
    """A rebuild that may begin before its backup has been read."""

    def __init__(self, client: Client, terms: Terms) -> None:
        self._client, self._terms = client, terms
        self._name = requests.BEING_READ + secrets.token_hex(8)
        self.begun: tuple[Upload, Status, Head] | None = None

    def order(self, head: "Head") -> None:
        with contextlib.suppress(Unavailable):  # It is tried again by `finish`, where a failure counts.
            status = self._client.status(allow_stale=False)
            if not (status.generation or status.backup):
                status = _order(
                    self._client, status, self._terms, self._name, 1, head.epoch, head.hosts, rows=head.rows
                )
                self.begun = Upload(self._client, UPLOADS_AT_ONCE), status, head

    def offer(self, block: bytes) -> None:
        if self.begun:
            self.begun[0].offer(self._name, block)

    def finish(self, backup: "Backup") -> None:
        if not self.begun:
            return order(self._client, backup, self._terms)
        (upload, status, head), parts = self.begun, len(backup.blocks)
        _order(self._client, status, self._terms, backup.id, parts, backup.epoch, head.hosts, read_as=self._name)
        upload.await_offers()
        return upload.send(backup.id, backup.blocks, _lacking(self._client, backup))

    def close(self) -> None:
        if self.begun:
            self.begun[0].close()


def order(client: Client, backup: "Backup | None", terms: Terms = USUAL) -> None:
    """For a backup that has been read already."""
    name, blocks, epoch = (backup.id, backup.blocks, backup.epoch) if backup else ("", [], 0)
    with Upload(client, min(len(blocks), UPLOADS_AT_ONCE)) as lanes:  # They open while the order is on its way.
        hosts = [row[0] for row in listed_hosts(backup)] if backup else []
        status = client.status(allow_stale=False)
        rows = backup.rows if backup and status.phase == "standby" else None
        before = _order(client, status, terms, name, len(blocks), epoch, hosts, rows=rows)
        if backup and blocks:
            lanes.send(name, blocks, _lacking(client, backup) if before.backup == name else range(len(blocks)))


def _lacking(client: Client, backup: "Backup") -> Sequence[int]:
    status, parts = client.status(allow_stale=False), range(len(backup.blocks))
    return [number for number in status.backup_missing if number in parts] if status.backup == backup.id else parts


def _order(
    client: Client,
    status: Status,
    terms: Terms,
    name: str,
    parts: int,
    epoch: int,
    hosts: list[str],
    *,
    read_as: str = "",
    rows: dict[str, int] | None = None,
) -> Status:
    key = None if terms.observe else operator_key(client.config)
    order = msgspec.structs.replace(unsigned_order(terms, name, parts, epoch, hosts), read_as=read_as, rows=rows or {})
    return begin(client, status, key, order, None if read_as else terms.roster)


def sample(ids: list[str]) -> list[str]:
    return ids[:: math.ceil(len(msgspec.json.encode(ids)) / SAMPLE_BYTES)]


def unsigned_order(terms: Terms, name: str, parts: int, epoch: int, hosts: list[str]) -> requests.Rebuild:
    return requests.Rebuild(
        generation=None,
        backup=name,
        parts=parts,
        backup_epoch=epoch,
        host_count=len(hosts),
        host_sample=sample(hosts),
        trust=terms.trust,
        replace=terms.replace,
    )


def begin(
    client: Client,
    status: Status,
    key: Ed25519PrivateKey | None,
    unsigned: requests.Rebuild,
    roster: requests.Roster | None,
) -> Status:
    """Returns the last status from before the order, but with the order's index and generation."""
    for tries_left in reversed(range(ORDER_TRIES)):
        generation = _generation(status, key, unsigned.backup_epoch) if key else None
        order = msgspec.structs.replace(unsigned, generation=generation, after=status.index)
        try:
            if roster:
                both = msgspec.structs.replace(roster, order=order, observed=not generation)
                decided = client.decide(both, "rebuild --roster", after=status.index)
            else:
                decided = client.rebuild(order)
            status = msgspec.structs.replace(status, index=decided.index)
            break
        except Refused as error:  # An agent with a higher generation, or another run of this, came in between.
            if error.code not in ("older-generation", "overtaken") or not tries_left:
                raise
            status = client.status(allow_stale=False)
    if not generation:
        return status
    sent = contents(generation, Generation)
    return msgspec.structs.replace(status, generation=sent.number, generation_signed_at=sent.signed_at)


def wait_settled(
    client: Client, *, timeout_s: float | None = None, on_status: OnStatus | None = None, answered: int = 0
) -> Status:
    """Waits through elections and outages, for `timeout_s` or for ever; and for the roll call `answered`, if given,
    until no host that answers has a reading from before it."""
    deadline = math.inf if timeout_s is None else time.monotonic() + timeout_s
    while True:
        with contextlib.suppress(Unavailable):
            status = client.status()
            if on_status:
                on_status(status)
            if status.phase == "rolled-back":
                raise Refused("the store was restored from an old copy", code="rolled-back", evidence=status.notices)
            if status.settled and status.answered >= answered and not (status.stale or (answered and status.rereading)):
                return status
        if time.monotonic() > deadline:
            message = f"the rebuild has not settled after {timeout_s:g} s. It goes on."
            raise Unavailable(message, code="not-settled", next_step="See `rollcall status` and `rollcall hosts`.")
        time.sleep(POLL_S)


def check_backup(status: Status) -> Status:
    """A twin cloud's backup shows only once the agents have reported."""
    if status.backup_foreign:
        raise Refused(
            "The store's backup seems to be of another cloud.",
            code="foreign-backup",
            evidence=status.backup_foreign,
            next_step="Run this again with --replace-backup, and the right backup or none. Or add --trust-backup.",
        )
    return status


def rebuild(
    client: Client,
    backup_paths: Sequence[Path] = (),
    *,
    roster: Path | None = None,
    observe: bool = False,
    replace: bool = False,
    trust: bool = False,
    unchecked: bool = False,
    exact_ids: bool = False,
    timeout_s: float | None = None,
    on_status: OnStatus | None = None,
) -> Status:
    """The whole procedure."""
    hosts = read_roster(roster, unchecked=unchecked, exact_ids=exact_ids) if roster else None
    read_and_order(client, backup_paths, Terms(hosts, observe, replace, trust, unchecked, exact_ids))
    return check_backup(wait_settled(client, timeout_s=timeout_s, on_status=on_status))
