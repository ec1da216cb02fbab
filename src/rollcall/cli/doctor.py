"""`rollcall doctor`: checks that change nothing, each with a stable name."""

import contextlib
import socket
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Literal

import msgspec
import typer

from rollcall.cli.common import (
    ConfigOption,
    ExactIdsOption,
    Exit,
    JsonOption,
    UncheckedOption,
    connect,
    print_json,
    print_table,
)
from rollcall.cli.maps import MapOption, converter
from rollcall.cli.overview import counts, some
from rollcall.cli.rebuild import BackupOption
from rollcall.client import Client
from rollcall.client.rebuild import operator_key
from rollcall.common.config import split_address
from rollcall.common.display import clock
from rollcall.common.net import pki
from rollcall.common.net.tls import EXPIRY_WARNING_S
from rollcall.model import blocks
from rollcall.model.errors import RollcallError, Unavailable
from rollcall.model.protocol.api import CATCH_UP_S
from rollcall.model.views import ReplicaView

DISK_WARNING_BYTES, DISK_FAILURE_BYTES = 4 << 30, 256 << 20
CLOCK_WARNING_S = 30
REPLICA_TIMEOUT_S = CATCH_UP_S + 2
LOOKUP_WARNING_S = 2
START_UP_S = 5


class Finding(msgspec.Struct):
    check: str
    subject: str
    result: Literal["ok", "warning", "failed"]
    detail: str


def _judge(check: str, subject: object, detail: str, *, warning: object = False, failed: object = False) -> Finding:
    return Finding(check, str(subject), "failed" if failed else "warning" if warning else "ok", detail)


def _expiry(subject: str, expires_at: float) -> Finding:
    left = expires_at - time.time()
    return _judge(
        "certificate", subject, f"valid until {clock(expires_at)}", warning=left < EXPIRY_WARNING_S, failed=left < 0
    )


def _credentials(client: Client) -> Iterator[Finding]:
    config = client.config
    who = pki.identity(pki.load_certificate(config.credentials / "cert.pem"))
    yield _expiry(f"{who.role} {who.name}", client.certificate_expires_at)
    if config.operator_key:
        operator_key(config)
        yield _judge("signing-key", "operator", "matches this cluster")
    for path in filter(None, (config.credentials / "key.pem", config.operator_key)):
        if path.stat().st_mode & 0o077:
            yield _judge("permissions", path, "others can read this key: chmod 600 it", warning=True)


def _lookup_s(server: str) -> float:
    begun = time.monotonic()
    with contextlib.suppress(OSError, UnicodeError):  # The replica's check says so.
        socket.getaddrinfo(*split_address(server), type=socket.SOCK_STREAM)
    return time.monotonic() - begun


def _replica(client: Client, server: str) -> Iterator[Finding]:
    if (lookup_s := _lookup_s(server)) > LOOKUP_WARNING_S:
        yield _judge("name", server, f"its lookup took {lookup_s:,.0f} s: check the name servers", warning=True)
    with client.only(server, REPLICA_TIMEOUT_S + 2 * lookup_s) as one:  # It looks the name up again.
        view = one.replica()
        detail = f"replica {view.replica}, {view.role} in term {view.term}" + (
            f"; waiting for {view.waiting_for}" if view.waiting_for else ""
        )
        yield _judge("replica", server, detail, failed=not view.serving or view.waiting_for)
        machine = one.machine()
    ahead_s, free = machine.time - time.time(), machine.disk_free_bytes
    yield _expiry(server, machine.certificate_expires_at)
    others = (_expiry(f"{each.role} {each.name}", each.at) for each in view.expiring)
    yield from (finding for finding in others if finding.result != "ok")
    yield _judge(
        "disk",
        server,
        f"{free / 2**30:,.1f} GiB free",
        warning=free < DISK_WARNING_BYTES,
        failed=free < DISK_FAILURE_BYTES,
    )
    if machine.logs_aside:
        detail = f"a log was set aside, for damage, an override or a restore: {some(machine.logs_aside, 3)} in `data`"
        yield _judge("log", server, f"{detail}. If it was damage, check the disk. Then delete that", warning=True)
    if abs(ahead_s) > CLOCK_WARNING_S:
        yield _judge(
            "clock", server, f"{ahead_s:+,.0f} s from ours: approvals and tokens expire by the clock", warning=True
        )


def _members(view: ReplicaView) -> Finding:
    if view.change_waits_for:
        return _judge("members", "store", f"a change waits for {view.change_waits_for}", warning=True)
    is_even = view.replicas > 0 and not view.replicas % 2
    advice = f", which survive no more failures than {view.replicas - 1}: see `rollcall replicas`" * is_even
    return _judge("members", "store", f"{view.replicas} voters{advice}", warning=is_even)


def _store(client: Client) -> Iterator[Finding]:
    status = client.status()
    detail = "none: see the replicas above" if status.stale else f"replica {status.replica.leader} leads"
    yield _judge("quorum", "store", detail, failed=status.stale)
    if status.stale:
        return
    yield _members(status.replica)
    yield _judge("gateways", "store", f"{status.gateways} attached", failed=not status.gateways)
    trouble = {name: status.hosts.get(name, 0) for name in ("silent", "blind", "declined", "clone")}
    expected = status.hosts.get("expected", 0)
    detail = f"{expected:,} known" + (f"; {counts(trouble)}: see `rollcall hosts`" if any(trouble.values()) else "")
    yield _judge("hosts", "store", detail, warning=any(trouble.values()) or not expected)
    for notice in status.notices:
        yield _judge("notice", "store", notice, warning=True, failed=status.phase == "rolled-back")


def _backup(
    client: Client, paths: list[Path], unchecked: bool, exact_ids: bool, map_file: Path | None
) -> Iterator[Finding]:
    from rollcall.backup import read_backup

    backup = read_backup(paths, unchecked=unchecked, exact_ids=exact_ids, converter=converter(map_file))
    yield _judge("backup", backup.id[:12], f"epoch {backup.epoch}; {counts(backup.rows)}")
    for note in backup.notes:
        yield _judge("backup", backup.id[:12], note, warning=True)
    with contextlib.suppress(Unavailable):  # The quorum's check says so.
        yield from _listed_hosts(client, backup.blocks)


def _listed_hosts(client: Client, backup: list[bytes]) -> Iterator[Finding]:
    """Until the rebuild, the store knows only the agents that have connected, and so misses nobody."""
    rows = blocks.decode(block for block in backup if "hosts" in blocks.unpack(block).tables).get("hosts", [])
    heard = {host.host for host in client.hosts() if host.status != "silent"}
    racks = Counter(rack or "(none)" for host, _, rack, *_ in rows if host not in heard)
    where = some([f"{count:,} in rack {rack}" for rack, count in racks.most_common()], 5)
    detail = f"{len(rows) - racks.total():,} of its {len(rows):,} hosts are connected" + (
        where and f"; missing: {where}"
    )
    if rows:
        yield _judge("hosts", "backup", detail, warning=racks)


def _wait_for_start_up(client: Client) -> None:
    """This command is often run right after the servers are started. The checks say what is wrong if they never are."""
    deadline = time.monotonic() + START_UP_S
    with contextlib.suppress(RollcallError), Client(client.config, START_UP_S) as hasty:
        while not hasty.status(allow_stale=False).gateways and time.monotonic() < deadline:
            time.sleep(0.1)


def _run(name: str, subject: str, check: Callable[[], Iterator[Finding]]) -> list[Finding]:
    findings: list[Finding] = []
    try:
        findings.extend(check())
    except RollcallError as error:
        own = [line.removeprefix(f"{subject}: ") for line in error.evidence if line.startswith(f"{subject}: ")]
        findings.append(_judge(name, subject, "; ".join(own or [error.message, *error.evidence]), failed=True))
    return findings


def doctor(
    backup: BackupOption = None,
    map_file: MapOption = None,
    unchecked: UncheckedOption = False,
    exact_ids: ExactIdsOption = False,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Check certificates, the quorum, disk room, the backup and who is reachable. Exits with 1 if a check fails."""
    client = connect(config)
    _wait_for_start_up(client)
    checks = [("signing-key", "operator", partial(_credentials, client))]
    checks += [("replica", server, partial(_replica, client, server)) for server in client.config.servers]
    checks.append(("quorum", "store", partial(_store, client)))
    with ThreadPoolExecutor(len(checks)) as pool:
        others = pool.map(lambda check: _run(*check), checks)
        # It can take minutes, and a signal interrupts only this thread.
        read = partial(_backup, client, backup or [], unchecked, exact_ids, map_file)
        of_backup = _run("backup", str(backup[0]), read) if backup else []
        findings = [finding for found in (*others, of_backup) for finding in found]
    if json:
        print_json(findings)
    else:
        print_table(["check", "subject", "result", "detail"], map(msgspec.structs.astuple, findings))
    if any(finding.result == "failed" for finding in findings):
        raise typer.Exit(Exit.FAILED)
