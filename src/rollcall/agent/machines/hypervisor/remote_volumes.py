"""Reads the start of a volume in RBD or iSCSI. No path leads to one, so QEMU's own client opens it as a VM would."""

import base64
import json
import re

from rollcall.agent.machines import programs, settings

PROTOCOLS = ("rbd", "iscsi")
_DUMPED = re.compile(rb"^[0-9a-f]{8}:  ((?:[0-9a-f]{2} ){16})", re.MULTILINE)


def servers_of(access: settings.VolumeAccess) -> list[tuple[str, str]]:
    """Each one's host and port."""
    return [(host.strip("[]"), port) for host, _, port in (server.rpartition(":") for server in access.servers)]


def read_start(name: str, access: settings.VolumeAccess, secret: bytes, size: int, within_s: float) -> bytes:
    """Raises `ProgramFailed` unless it has read that much."""
    disk = {"driver": "raw", "file": _rbd(name, access) if access.protocol == "rbd" else _iscsi(name, access)}
    login = ["--object", "secret,id=login,format=base64,file=/dev/stdin"] if access.user else []
    command = ["qemu-io", "--read-only", *login, "-c", f"read -v 0 {size}", f"json:{json.dumps(disk)}"]
    dump = programs.run(command, within_s, base64.b64encode(secret))
    if len(content := bytes.fromhex(b"".join(_DUMPED.findall(dump)).decode())) != size:
        raise programs.ProgramFailed(f"qemu-io read {len(content)} of {size} bytes")
    return content


def _rbd(name: str, access: settings.VolumeAccess) -> dict[str, object]:
    pool, _, image = name.partition("/")
    options: dict[str, object] = {"driver": "rbd", "pool": pool, "image": image}
    if access.servers:
        options["server"] = [{"host": host, "port": port} for host, port in servers_of(access)]
    if access.user:
        options |= {"user": access.user, "key-secret": "login", "auth-client-required": ["cephx", "none"]}
    return options


def _iscsi(name: str, access: settings.VolumeAccess) -> dict[str, object]:
    target, _, unit = name.partition("/")
    options: dict[str, object] = {"driver": "iscsi", "transport": "tcp", "target": target, "lun": unit or "0"}
    if access.servers:
        options["portal"] = access.servers[0]
    if access.initiator:
        options["initiator-name"] = access.initiator
    if access.user:
        options |= {"user": access.user, "password-secret": "login"}
    return options
