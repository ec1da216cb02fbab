"""Asks a running supervisord or Docker engine, on its own socket, what it is about to start and what it leaves down."""

import contextlib
import http.client
import re
import socket
import xmlrpc.client
from collections.abc import Iterator
from typing import Any, NamedTuple
from xml.parsers.expat import ExpatError

import msgspec
import psutil

_PATIENCE_S = 1
_NO_ANSWER = OSError, http.client.HTTPException, xmlrpc.client.Error, ExpatError, msgspec.DecodeError
_JUST_BEGUN = re.compile(r"Up (Less than a|\d|1[0-4]) second")  # Its entry point may not have come to the daemon.
_IS_DUE = {"BACKOFF": True, "STARTING": True, "STOPPED": False, "FATAL": False}  # Its other states are passing ones.


class Job(NamedTuple):
    name: str
    command: str
    is_due: bool
    container: str = ""


class _Container(msgspec.Struct, rename="pascal"):
    id: str
    names: list[str]
    command: str
    state: str
    status: str


def supervisord(pid: int) -> list[Job]:
    """Returns no job if it does not answer, as when it wants a password."""
    for path in _sockets(pid):
        with contextlib.suppress(*_NO_ANSWER):
            states = _call(path, "getAllProcessInfo")
            commands = {each["name"]: each.get("command", "") for each in _call(path, "getAllConfigInfo")}
            told = (each for each in states if each["statename"] in _IS_DUE)
            return [Job(each["group"], commands.get(each["name"], ""), _IS_DUE[each["statename"]]) for each in told]
    return []


def docker(pid: int) -> list[Job]:
    """Returns the containers that it is starting or leaves down, and none if it does not answer."""
    jobs = []
    for path in (each for each in _sockets(pid) if each.endswith("docker.sock")):
        with contextlib.suppress(*_NO_ANSWER):
            for each in msgspec.json.decode(_request(path, "GET", "/containers/json?all=1"), type=list[_Container]):
                is_due = each.state == "restarting" or bool(_JUST_BEGUN.match(each.status))
                if is_due or each.state in ("exited", "dead"):
                    jobs.append(Job("".join(each.names[:1]).lstrip("/"), each.command, is_due, each.id))
    return jobs


def _sockets(pid: int) -> Iterator[str]:
    """Yields the paths at which it listens. supervisord binds to one with its number, and links that to the other."""
    with contextlib.suppress(psutil.Error, OSError):
        paths = {str(each.laddr) for each in psutil.Process(pid).net_connections("unix")}
        for path in sorted(each for each in paths if each.startswith("/")):
            yield f"/proc/{pid}/root" + re.sub(r"^/var/run/", "/run/", re.sub(r"\.\d+$", "", path))


def _call(path: str, method: str) -> Any:
    answer = _request(path, "POST", "/RPC2", xmlrpc.client.dumps((), f"supervisor.{method}"))
    return xmlrpc.client.loads(answer)[0][0]


def _request(path: str, method: str, target: str, body: str | None = None) -> bytes:
    with contextlib.closing(http.client.HTTPConnection("localhost")) as connection:
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.settimeout(_PATIENCE_S)
        connection.sock.connect(path)
        connection.request(method, target, body)
        return connection.getresponse().read()
