"""Enrols a host from an unpacked bundle, and starts its agent. Each step is safe to repeat."""

import os
import re
import shlex
import signal
import socket
import subprocess
import sys
import time
from contextlib import suppress
from importlib import import_module
from pathlib import Path

import msgspec
import tomli_w

from rollcall.agent.bundle.manifest import Manifest, Table
from rollcall.agent.bundle.run import adopt_bundled_python, plain_failures
from rollcall.agent.machines import keeper, processes, proposals, settings
from rollcall.client import enrolment
from rollcall.common import config
from rollcall.common.config import AgentConfig
from rollcall.common.display import plain
from rollcall.common.net import pki, tls
from rollcall.model import commands
from rollcall.model.errors import BadInput, Refused, RollcallError, Unavailable
from rollcall.model.signed import family_of_token, is_agent_revoked

STATE = Path("/var/lib/rollcall-agent")
UNIT = Path("/etc/systemd/system/rollcall-agent.service")
RENEW_S = 30 * 86_400
STOP_S = 30


def main(packed: bytes, code: Path, hosts: list[str], *, background: bool, stop: bool, detect: bool = False) -> None:
    """Raises ImportError, with nothing changed, if this Python cannot run the agent."""
    adopt_bundled_python()
    with plain_failures():
        manifest = msgspec.json.decode(packed, type=Manifest)
        hosts = list(dict.fromkeys(hosts)) or [socket.gethostname()]
        if not stop:
            _check(manifest, hosts)
        files = {
            host: (code.parent / "hosts" / enrolment.folder_name(host) if background else STATE) / "agent.toml"
            for host in hosts
        }
        if stop:
            for host, file in files.items():
                _stop(file)
                print(plain(f"Stopped: {host}"))
            return
        machines = {host: _described(manifest, host, file, detect=detect) for host, file in files.items()}
        if detect:
            return
        # All enrol before any starts, since agents that are starting would take the processor.
        is_store_up = True
        for host, file in files.items():
            _configure(manifest, host, file, machines[host])
            is_store_up = is_store_up and _enrol_anew(manifest, host, file)
        _run("sync", "-f", str(files[hosts[0]]))
        for host, file in files.items():
            command = [sys.executable, "-IS", str(code), str(file)]
            started = _start_in_background(command, file) if background else _start_service(command, file)
            _stale_mark(file).unlink(missing_ok=True)
            print(plain(f"{'Started' if started else 'Already running'}: {host}, with {file}"))


def _check(manifest: Manifest, hosts: list[str]) -> None:
    for host in hosts:
        if host not in manifest.hosts:
            again = commands.command("enroll", "bundle", *manifest.options, "--add", host, "KIND", "RACK")
            raise Refused(
                f"the host {host!r} is not in this bundle's roster",
                code="wrong-host",
                next_step="If the roster has it under another name, add --host NAME. If it is newer than the roster, "
                f"make a bundle for it: {again} --out new.run",
            )
    if manifest.needs_libvirt(hosts):
        import_module("rollcall.agent.machines.hypervisor.source")
    keeper.in_memory().close()  # Every scan needs such a file.


def _described(manifest: Manifest, host: str, file: Path, *, detect: bool) -> Table:
    """Returns the host's [machine] table, and prints what was proposed and what would hinder the agent."""
    proposed, notes = Table(), list[str]()
    if detect or manifest.proposes(host):
        earlier = config.load(file, AgentConfig).machine if file.exists() and file.stat().st_size else {}
        proposed, notes = proposals.propose(host, manifest.hosts[host][0], manifest.hosts, {} if detect else earlier)
        print(tomli_w.dumps({"hosts": {host: proposed}}), end="")
    table = manifest.machine(host, proposed)
    machine = msgspec.convert(table, settings.Machine)
    notes += (f"{host} will be blind until it has {program}." for program in proposals.lacking(machine))
    for source in (each for each in machine.sources if isinstance(each, settings.Libvirt)):
        from rollcall.agent.machines.hypervisor import login

        notes += filter(None, [login.refusal(source.uri, source.timeout_s)])
    for note in notes:
        print(plain(f"# {note}"))
    return table


def _stale_mark(file: Path) -> Path:
    """It exists from before a change until the restart, so a run that is cut short is finished by the next."""
    return file.with_name("restart-needed")


def _configure(manifest: Manifest, host: str, file: Path, machine: Table | None = None) -> None:
    ticket = enrolment.read_token(manifest.token, None)
    known = config.load(file, AgentConfig).host if file.exists() and file.stat().st_size else host
    if known != host:
        raise BadInput(f"{file} is for the host {known!r}, not {host!r}")
    file.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    fresh = file.with_suffix(".new")
    config.save(AgentConfig(host=host, gateways=ticket.gateways, machine=machine or manifest.machine(host)), fresh)
    if not _is_enrolled(file.with_name("credentials"), ticket, host):
        _stale_mark(file).touch()
        enrolment.get_credentials(manifest.token, host, file.with_name("credentials"))
    if file.exists() and file.read_bytes() == fresh.read_bytes():
        return fresh.unlink()
    _stale_mark(file).touch()
    if file.exists():
        file.with_suffix(".old").write_bytes(file.read_bytes())
    fresh.replace(file)


def _enrol_anew(manifest: Manifest, host: str, file: Path) -> bool:
    """Only the store knows whether another token's certificate is revoked, so this token replaces it if it can.
    Returns whether it is worth trying for the next host."""
    credentials, mark = file.with_name("credentials"), _stale_mark(file)
    serial = pki.identity(pki.load_certificate(credentials / "cert.pem")).serial
    if serial.startswith(family_of_token(enrolment.read_token(manifest.token, None).serial)):
        return True
    was_stale = mark.exists()
    mark.touch()
    try:
        enrolment.get_credentials(manifest.token, host, credentials)
    except RollcallError as error:
        if not was_stale:
            mark.unlink()
        advice = "run this bundle again" if isinstance(error, Unavailable) else "run a new bundle"
        print(plain(f"Each host keeps its certificate, since {error.message}. If that is revoked, {advice} later."))
        return False
    return True


def _is_enrolled(credentials: Path, ticket: enrolment.Ticket, host: str) -> bool:
    try:
        tls.context(credentials, server=False)
        operator = tls.operator_public_key(credentials).public_bytes_raw().hex()
        who = pki.identity(certificate := pki.load_certificate(credentials / "cert.pem"))
        revoked = enrolment.known_revocations(ticket, credentials).serials
        if who.name != host or is_agent_revoked(host, who.serial, revoked):
            return False
        if ticket.issuer not in ("", pki.issuer_id(certificate)):
            return False
        lasts = certificate.not_valid_after_utc.timestamp() > time.time() + RENEW_S
        return lasts and (credentials / "ca.pem").read_text() == ticket.root and operator == ticket.operator
    except (RollcallError, OSError, ValueError):
        return False


def _running(file: Path) -> list[processes.Process]:
    """The bundle's own Python has its loader's arguments before these."""
    return processes.find(lambda each: each.arguments[-3:-2] == ["-IS"] and each.arguments[-1] == str(file))


def _stop(file: Path) -> None:
    deadline = time.monotonic() + STOP_S
    for process in _running(file):
        with suppress(ProcessLookupError):
            os.kill(process.pid, signal.SIGTERM)
            os.kill(process.pid, signal.SIGCONT)
        while processes.arguments_of(process.pid) == process.arguments:
            if time.monotonic() > deadline:
                raise Refused(f"the agent in process {process.pid} has not stopped after {STOP_S} s")
            time.sleep(0.02)


def _start_in_background(command: list[str], file: Path) -> bool:
    if not _stale_mark(file).exists() and any(_runs(each, command) for each in _running(file)):
        return False
    _stop(file)
    with file.with_suffix(".log").open("ab") as log:
        subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd="/", start_new_session=True)
    return True


def _runs(process: processes.Process, command: list[str]) -> bool:
    program, *rest = process.arguments[-len(command) :]
    return [program.removesuffix(".elf"), *rest] == command


def _start_service(command: list[str], file: Path) -> bool:
    model = Path(__file__).with_name(UNIT.name).read_text()
    unit = re.sub(r"(?m)^ExecStart=.*", lambda _: f"ExecStart={shlex.join(command)}", model)
    if not UNIT.exists() or UNIT.read_text() != unit:
        _stale_mark(file).touch()
        UNIT.write_text(unit)
    stale = _stale_mark(file).exists()
    if stale:
        _run("systemctl", "daemon-reload")
    _run("systemctl", "enable", UNIT.name)
    if not stale and subprocess.call(["systemctl", "is-active", "--quiet", UNIT.name]) == 0:
        return False
    _run("systemctl", "restart", UNIT.name)
    return True


def _run(*command: str) -> None:
    if status := subprocess.call(command):
        raise RollcallError(f"`{shlex.join(command)}` ended with status {status}")
